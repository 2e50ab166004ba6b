package interisland.origin.serial;

import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.base.time.AgreedTime;
import interisland.cluster.log.Member;
import interisland.cluster.state.IslandState;
import interisland.cluster.state.StateModule;
import interisland.dns.Name;
import interisland.origin.serial.IslandSerials.Backups;
import interisland.zone.Zone;
import interisland.zone.journal.Ledger;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Resets an island's ceilings. A serial may use a new ceiling only once every copy of the state
 * that could be restored has it: each member's folder, and the one backup that voids all earlier
 * ones. So a reset takes two steps, with a roll call of the members between them. The state loop
 * owns it.
 */
public final class Ceilings implements StateModule<CeilingCommand> {
  private final IslandState state;
  private final Store store;
  private final OwnSerials serials;
  private final Headroom headroom;
  private Runnable changed = () -> {};
  private Consumer<ToIntFunction<Zone>> outsideZones = _ -> {};

  public Ceilings(IslandState state, Ledger ledger) {
    this.state = state;
    store = state.store();
    serials = new OwnSerials(state, ledger);
    headroom = new Headroom(state, ledger);
  }

  @Override
  public Keyspace keyspace() {
    return Keyspace.SERIALS;
  }

  @Override
  public Class<CeilingCommand> commands() {
    return CeilingCommand.class;
  }

  /** The listener hears of each command and each reload. It must not change the state. */
  void onChange(Runnable listener) {
    changed = listener;
  }

  /** The argument gives each resolver's zone the serial that a function chooses for it. */
  public void connect(Consumer<ToIntFunction<Zone>> renumberOutsideZones) {
    outsideZones = renumberOutsideZones;
  }

  OwnSerials serials() {
    return serials;
  }

  @Override
  public void reload() {
    changed.run();
  }

  @Override
  public Object apply(CeilingCommand command) {
    IslandSerials island = IslandSerials.read(state);
    switch (command) {
      case CeilingCommand.BackingUp _ -> {
        island.backups = Backups.TAKEN;
        island.lead = Math.max(island.lead, island.now(state) - state.time());
      }
      case CeilingCommand.RollCall _ -> island.round++;
      case CeilingCommand.Present(String node, long round) -> {
        island.present.merge(node, Math.min(round, island.round), Math::max);
        island.present.keySet().retainAll(members());
      }
      case CeilingCommand.Supersede(List<CeilingCommand.Jump> jumps) -> {
        Map<Name, Integer> wanted = new TreeMap<>();
        jumps.forEach(jump -> wanted.put(jump.apex(), jump.serial()));
        wanted.keySet().forEach(this::requireKnown);
        resetAll(island, wanted);
        island.backups = Backups.TAKEN;
        island.maybeSaved &= island.awaitsBackup;
        island.awaitsBackup = true;
        island.signsOfLife = 0;
      }
      case CeilingCommand.Alive(long round) -> {
        if (island.awaitsBackup(round)) {
          island.signsOfLife++;
        }
      }
      case CeilingCommand.Saving(long round) -> {
        if (isOpen(island, round)) {
          island.maybeSaved = true;
        }
      }
      case CeilingCommand.Superseded(long round) -> superseded(island, round);
      case CeilingCommand.Abandon(long round) -> abandon(island, round);
      case CeilingCommand.PassAgain _ -> SlowRestore.pass(state, serials, island, outsideZones);
      case CeilingCommand.Renew _ -> {
        if (island.backups == Backups.NONE) {
          resetAll(island, Map.of());
        }
      }
      case CeilingCommand.Raise(Name apex, int serial) -> {
        if (headroom.isShort(apex, serial)) {
          island.pending = ++island.round;
          reset(island, island.now(state), apex, ApexSerials.read(store, apex), serial);
        }
      }
    }
    Long pending = island.pending;
    if (pending != null && !island.awaitsBackup && absent(island, pending).isEmpty()) {
      island.settled = pending;
      island.pending = null;
    }
    island.write(store);
    changed.run();
    return island.round;
  }

  private void superseded(IslandSerials island, long round) {
    if (isOpen(island, round)) {
      requireEveryMember(island, round);
      island.awaitsBackup = false;
    }
  }

  /** False if the reset is complete. Refuses if its ceilings are no longer the island's. */
  private static boolean isOpen(IslandSerials island, long round) {
    if (round > 0 && round == island.settled) {
      return false;
    }
    if (island.pending == null || island.pending != round) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "this backup is void: its new ceilings were taken back, or another `backup --supersede` has begun; run it again");
    }
    return true;
  }

  /** Otherwise later backups would have other ceilings than the earlier ones, which still hold. */
  private void abandon(IslandSerials island, long round) {
    if (!island.awaitsBackup(round) || island.maybeSaved) {
      return;
    }
    island.pending = null;
    island.awaitsBackup = false;
    island.unknown = island.unknown.withoutReset(island.settled);
    ApexSerials.forEach(
        store,
        (apex, record) -> {
          if (record.line != null) {
            record.line = record.line.withoutReset(island.settled);
            record.write(store, apex);
          }
        });
  }

  private void resetAll(IslandSerials island, Map<Name, Integer> wanted) {
    for (Zone zone : serials.ownZones()) {
      serials.change(zone.apex(), record -> record.line = serials.lineOf(zone, record));
    }
    long now = island.now(state);
    island.pending = ++island.round;
    island.lead = now - state.time();
    island.unknown =
        island.unknown.reset(island.unknown.floor(), now, island.round, island.settled);
    ApexSerials.forEach(
        store, (apex, record) -> reset(island, now, apex, record, wanted.get(apex)));
  }

  private void reset(
      IslandSerials island, long now, Name apex, ApexSerials record, @Nullable Integer wanted) {
    Line line = serials.lineAt(apex, record);
    OptionalInt last = serials.serialAt(apex);
    if (line == null || last.isEmpty()) {
      return;
    }
    int serial = last.getAsInt();
    line = line.countedFrom(line.height(serial));
    long height = Math.max(line.reached(serial), wanted == null ? 0 : line.height(wanted));
    record.line = line.reset(height, now, island.round, island.settled);
    record.write(store, apex);
  }

  private void requireKnown(Name apex) {
    if (serials.lineAt(apex, ApexSerials.read(store, apex)) == null) {
      throw new Refusal(
          Refusal.Reason.NOT_FOUND,
          "a serial is given for %s, which has no ceiling at %s".formatted(apex, state.island()));
    }
  }

  /**
   * Stores what follows from the epoch until a restore ends it: the founding's ceilings, and the
   * {@link Descent}.
   */
  public void keep() {
    IslandSerials island = IslandSerials.read(state);
    island.earlierRounds = Descent.of(state).rounds();
    island.write(store);
  }

  /** Whether a backup needs a {@link CeilingCommand.BackingUp} first. */
  public boolean mustHearOfBackup() {
    IslandSerials island = IslandSerials.read(state);
    long lead = state.elapsed() + island.shift - state.clock().now();
    return island.backups != Backups.TAKEN || lead > island.lead + AgreedTime.TOLERANCE_MS;
  }

  /**
   * How far the resets have got. A backup is void once {@code settled} has passed the {@code last}
   * from before it began.
   */
  public record Rounds(long last, long settled) {}

  public Rounds rounds() {
    IslandSerials island = IslandSerials.read(state);
    return new Rounds(island.round, island.settled);
  }

  /**
   * New ceilings that await their backup. A backup that is taken meanwhile has them too, so it must
   * either finish the reset or wait for its end. Otherwise it would be restored by other ceilings
   * than the earlier backups, which still hold.
   *
   * @param signsOfLife 0 if the caller gives none, or may have saved its backup. The reset must
   *     then be finished. Otherwise it is to be abandoned once the number stops rising
   */
  public record Reset(long round, long signsOfLife) {}

  public @Nullable Reset awaitedReset() {
    IslandSerials island = IslandSerials.read(state);
    return island.pending == null || !island.awaitsBackup
        ? null
        : new Reset(island.pending, island.maybeSaved ? 0 : island.signsOfLife);
  }

  /** The members that have yet to answer a roll call. */
  public List<String> absent(long round) {
    return absent(IslandSerials.read(state), round);
  }

  /** Refuses if a member has yet to answer a roll call. */
  public void requireEveryMember(long round) {
    requireEveryMember(IslandSerials.read(state), round);
  }

  private void requireEveryMember(IslandSerials island, long round) {
    List<String> absent = absent(island, round);
    if (!absent.isEmpty()) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "--supersede needs every gateway, and %s did not answer. Start or remove it, and try again; earlier backups still hold"
              .formatted(String.join(", ", absent)));
    }
  }

  private List<String> absent(IslandSerials island, long round) {
    return members().stream()
        .filter(node -> island.present.getOrDefault(node, 0L) < round)
        .toList();
  }

  List<String> members() {
    return state.view().voters().stream().map(Member::name).toList();
  }

  IslandState state() {
    return state;
  }
}
