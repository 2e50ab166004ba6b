package interisland.node.gateway;

import static java.util.Objects.requireNonNull;

import interisland.base.store.Disk;
import interisland.base.store.Store;
import interisland.cluster.member.Salvage;
import interisland.cluster.state.IslandState;
import interisland.dns.Name;
import interisland.federation.trust.Curves;
import interisland.origin.serial.Descent;
import interisland.zone.ZoneTables;
import interisland.zone.journal.HistoryRescue;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An island's part in a {@link Salvage}, and a note of what that had to leave out. */
final class Salvager implements Salvage.Owner {
  final List<Long> skipped = new ArrayList<>();
  List<Name> lostHistory = List.of();
  boolean logDamaged;
  @Nullable Descent descent;
  @Nullable Recollection recollection;

  private final String name;
  private final Disk disk;
  private final Curves curves;
  private @Nullable Island island;
  private @Nullable Path switched;

  Salvager(String name, Disk disk, Curves curves) {
    this.name = name;
    this.disk = disk;
    this.curves = curves;
  }

  void follow(Restoration.Salvaged earlier) {
    switched = earlier.checkpoint();
    skipped.addAll(earlier.skipped());
  }

  @Override
  public @Nullable Path switched() {
    return switched;
  }

  IslandState machine(Store store) {
    island = Offline.island(name, store, curves, 0);
    return state();
  }

  IslandState state() {
    return requireNonNull(island).state();
  }

  @Override
  public void rescue(Path checkpoint, Store damaged, Store fresh) {
    ZoneTables zones = new ZoneTables();
    zones.load(checkpoint.resolve(IslandState.ZONES_FILE));
    lostHistory = HistoryRescue.copy(damaged, zones.snapshot(), fresh);
  }

  @Override
  public void amend() {
    requireNonNull(island).tickets().salvage(disk);
    state().finishEntry();
    descent = Descent.of(state()); // while the store is open
    recollection = Recollection.of(island);
  }

  @Override
  public void skipped(long position) {
    skipped.add(position);
  }

  @Override
  public void logDamaged() {
    logDamaged = true;
  }
}
