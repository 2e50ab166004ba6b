package interisland.node.gateway;

import interisland.cluster.folder.Checkpoint;
import interisland.dns.Name;
import interisland.federation.Party;
import interisland.node.gateway.Restoration.Salvaged;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The parties that a data folder knew, and the suffixes that were not its island's. If a restored
 * island knows all that its last life did, it has forgotten no first site.
 *
 * @param heir the epoch that may take this for all that its last life knew, or else 0
 */
public record Roster(List<String> parties, List<Name> foreign, long heir) {
  static Roster of(Island island) {
    return new Roster(
        island.directory().federation().parties().stream().map(Party::name).sorted().toList(),
        List.copyOf(Recollection.left(island).keySet()),
        0);
  }

  /**
   * The roster at the end of a life, if these folders surely have it. They must agree, go on from
   * the given point of the log, and be at least half of the members', since any join was saved by a
   * majority.
   */
  public static Optional<Roster> last(List<Salvaged> folders, long epoch, long position) {
    long life = folders.stream().mapToLong(Salvaged::epoch).max().orElse(0);
    List<Salvaged> sound =
        folders.stream()
            .filter(folder -> folder.epoch() == life && goesOn(folder, epoch, position))
            .filter(folder -> !folder.logDamaged() && folder.skipped().isEmpty())
            .toList();
    List<Optional<Roster>> rosters =
        sound.stream()
            .map(folder -> Optional.ofNullable(folder.recollection()).map(Recollection::roster))
            .distinct()
            .toList();
    long members = sound.stream().map(folder -> folder.checkpoint().getParent()).distinct().count();
    return rosters.size() == 1
            && rosters.getFirst().isPresent()
            && sound.stream().allMatch(folder -> 2 * members >= voters(folder))
        ? rosters.getFirst()
        : Optional.empty();
  }

  private static boolean goesOn(Salvaged folder, long epoch, long position) {
    return folder.epoch() == epoch
        ? folder.position() >= position
        : folder.descent() != null && folder.descent().rounds().containsKey(epoch);
  }

  private static int voters(Salvaged folder) {
    return Checkpoint.read(folder.checkpoint()).manifest().mark().voters().size();
  }

  /** What the island of this epoch is to be told of the {@link #last} roster. */
  public List<Recollection> leftTo(long epoch) {
    return List.of(Recollection.of(new Roster(parties, foreign, epoch)));
  }

  /** Whether the island has surely forgotten no site. Only on the state loop. */
  boolean clears(Island island) {
    Roster known = of(island);
    return heir == island.state().epoch()
        && Set.copyOf(known.parties).containsAll(parties)
        && Set.copyOf(known.foreign).containsAll(foreign);
  }
}
