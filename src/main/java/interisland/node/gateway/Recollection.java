package interisland.node.gateway;

import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.DirectoryCommand;
import interisland.external.xfr.UpstreamCommand;
import interisland.origin.serial.LastShown;
import interisland.origin.serial.PrimarySerials;
import interisland.origin.serial.ShownCommand;
import interisland.origin.suffixes.SuffixCommand;
import interisland.origin.suffixes.Tellers;
import interisland.replication.feed.model.FeedCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a data folder knew when a restore replaced it, and the backup may lack. Members' folders
 * differ, so each gateway tells its island through the log, and the island takes what is news.
 *
 * @param left see {@link SuffixCommand.Left}
 * @param followed the serials of the zones that followed a primary
 * @param roster null if the folder may itself have forgotten a site
 * @param replicas the last version that it showed of each; null if an earlier program wrote this
 * @param unread whether the folder may have known more, which could not be read
 * @param heir the epoch that is to hear it; null until a restore names one
 */
public record Recollection(
    List<ZonePattern> hidden,
    SortedMap<Name, Long> left,
    SortedMap<Name, Integer> followed,
    @Nullable Roster roster,
    @Nullable SortedMap<Name, LastShown> replicas,
    @Nullable Boolean unread,
    @Nullable Long heir) {
  /** Stands for whatever could not be read of a folder. */
  public static final Recollection UNREAD =
      new Recollection(List.of(), new TreeMap<>(), new TreeMap<>(), null, null, true, null);

  private static final int NAMES_A_COMMAND = 500;
  private static final long RETRY_MS = 100;

  static Recollection of(Island island) {
    return new Recollection(
        island.feeds().status().hidden(),
        left(island),
        new PrimarySerials(island.state(), island.ledger()).reached(),
        island.directory().mayLackSites() ? null : Roster.of(island),
        LastShown.ofReplicas(island.state()),
        false,
        null);
  }

  static Recollection of(Roster roster) {
    return new Recollection(List.of(), new TreeMap<>(), new TreeMap<>(), roster, null, false, null);
  }

  Recollection withRoster(@Nullable Roster other) {
    return new Recollection(hidden, left, followed, other, replicas, unread, heir);
  }

  public Recollection leftTo(long epoch) {
    return new Recollection(hidden, left, followed, roster, replicas, unread, epoch);
  }

  static SortedMap<Name, Long> left(Island island) {
    SortedMap<Name, Long> left = new TreeMap<>();
    island.directory().federation().deeds().all().stream()
        .filter(deed -> !deed.holder().equals(island.state().island()))
        .forEach(deed -> left.put(deed.suffix(), deed.generation()));
    island.suffixes().leftOut().forEach(name -> left.put(name, Long.MAX_VALUE));
    return left;
  }

  /** Ends once the island has heard all of it, however long that takes. Any thread may call. */
  CompletableFuture<?> tell(Island island) {
    return until(island, () -> tellHeir(island));
  }

  /** Likewise tells the island that a gateway has nothing more to tell. */
  static CompletableFuture<?> finish(Island island, String member) {
    return until(
        island,
        () ->
            new Tellers(island.state()).hasTold(member)
                ? CompletableFuture.completedFuture(true)
                : island.state().propose(new SuffixCommand.Told(member)));
  }

  /** Repeats an attempt on the state loop until it succeeds. */
  private static CompletableFuture<?> until(Island island, Supplier<CompletableFuture<?>> attempt) {
    CompletableFuture<Boolean> heard = new CompletableFuture<>();
    island.state().loop().execute(() -> repeat(island, attempt, heard));
    return heard;
  }

  private static void repeat(
      Island island, Supplier<CompletableFuture<?>> attempt, CompletableFuture<Boolean> heard) {
    var _ =
        attempt
            .get()
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure == null) {
                    heard.complete(true);
                  } else {
                    island.state().loop().schedule(RETRY_MS, () -> repeat(island, attempt, heard));
                  }
                },
                island.state().loop());
  }

  /** Only on the state loop. A restore that did not take effect has an heir that never comes. */
  private CompletableFuture<?> tellHeir(Island island) {
    return heir == null || heir == island.state().epoch()
        ? tellOnce(island)
        : CompletableFuture.completedFuture(true);
  }

  private CompletableFuture<?> tellOnce(Island island) {
    List<Command<?>> commands = new ArrayList<>(List.of(new FeedCommand.HideAgain(hidden)));
    inCommands(left).forEach(some -> commands.add(new SuffixCommand.Left(some)));
    inCommands(followed).forEach(some -> commands.add(new UpstreamCommand.HadFollowed(some)));
    if (replicas != null) {
      inCommands(replicas).forEach(some -> commands.add(new ShownCommand.HadShown(some)));
    }
    if (Boolean.TRUE.equals(unread)) {
      commands.add(new SuffixCommand.CloseAll());
    }
    CompletableFuture<?> told = CompletableFuture.completedFuture(true);
    for (Command<?> command : commands) {
      told = told.thenComposeAsync(_ -> island.state().propose(command), island.state().loop());
    }
    return told.thenComposeAsync(
        _ ->
            roster != null && roster.clears(island)
                ? island.state().propose(new DirectoryCommand.NoFirstSite()).thenApply(_ -> true)
                : CompletableFuture.completedFuture(true),
        island.state().loop());
  }

  private static <T> List<SortedMap<Name, T>> inCommands(SortedMap<Name, T> all) {
    List<SortedMap<Name, T>> parts = new ArrayList<>();
    all.forEach(
        (name, value) -> {
          if (parts.isEmpty() || parts.getLast().size() == NAMES_A_COMMAND) {
            parts.add(new TreeMap<>());
          }
          parts.getLast().put(name, value);
        });
    return parts;
  }
}
