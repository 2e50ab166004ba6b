package interisland.partial;

import interisland.dns.Name;
import interisland.post.Post;
import interisland.state.Chore;
import interisland.state.Command;
import interisland.state.Replica;
import interisland.state.Stride;
import interisland.store.Page;
import interisland.zone.Zone;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** The side that asks: requests to each origin, and their replies. The state loop owns it. */
final class Asking {
  /**
   * The least real time between letters to an origin that are not full. Each costs log entries, a
   * seal and a receipt, and a steady flow of misses would otherwise make one for every few names.
   */
  private static final long QUIET_NANOS = 250_000_000;

  /** Paces full requests and parked replies, of which a blackout leaves thousands. */
  final Stride stride;

  private final Replica replica;
  private final Post post;
  private final Holdings holdings;
  private final ReplyReader reader;
  private final NavigableMap<String, Origin> origins = new ConcurrentSkipListMap<>();
  private final Map<String, List<Chore>> chores = new HashMap<>();
  private final Map<String, Long> quietUntil = new HashMap<>();
  private volatile long requestsSent;

  Asking(Replica replica, Post post, Holdings holdings, ReplyReader reader) {
    this.replica = replica;
    this.post = post;
    this.holdings = holdings;
    this.reader = reader;
    stride = new Stride(replica.loop(), this::lead);
    post.listen(Post.Channel.REPLY, new Replies());
  }

  void reload() {
    requestsSent = Origin.requestsSent(replica.store());
    origins.clear();
    Page.walk(
        replica.store(),
        Table.ORIGINS.key().toBytes(),
        row -> {
          String island = Table.read(row.key()).text();
          origins.put(island, new Origin(replica.store(), island));
        });
  }

  /** Any thread may call. */
  long requestsSent() {
    return requestsSent;
  }

  /** The origin, if it has ever been asked. It changes nothing. */
  @Nullable Origin find(String island) {
    return origins.get(island);
  }

  void lead() {
    for (String island : origins.keySet()) {
      chores.computeIfAbsent(island, this::choresFor).forEach(Chore::lead);
    }
  }

  private List<Chore> choresFor(String island) {
    return List.of(
        new Chore(replica, () -> nextRelease(island)), new Chore(replica, () -> nextAsk(island)));
  }

  void release(String island) {
    stride.slice(replica, () -> reader.release(origin(island)));
  }

  void askAllAgain() {
    origins.values().forEach(this::askAgain);
  }

  /** The feeds empty a partial replica when its zone starts a new history. */
  void refill(Name apex) {
    Zone zone = replica.zones().snapshot().get(apex);
    if (zone != null && !zone.whole() && zone.size() == 0) {
      holdings.forEachIn(apex, holding -> origin(zone.info().origin()).ask(holding.held().name()));
    }
  }

  private void askAgain(Origin origin) {
    origin.startOver();
    holdings.forEach(
        holding -> {
          if (holding.origin().equals(origin.island)) {
            origin.ask(holding.held().name());
          }
        });
  }

  Origin origin(String island) {
    return origins.computeIfAbsent(
        island,
        _ -> {
          replica.store().put(Table.ORIGINS.key(island).toBytes(), new byte[0]);
          return new Origin(replica.store(), island);
        });
  }

  void ask(PartialCommand.Ask command) {
    Origin origin = origin(command.origin());
    if (fillsLetter(origin)) {
      stride.slice(replica, () -> send(origin, command.maxBytes()));
    } else if (!origin.unsent.isEmpty()) {
      send(origin, command.maxBytes());
    }
  }

  private static boolean fillsLetter(Origin origin) {
    return origin.unsent.size() >= Origin.NAMES_PER_LETTER;
  }

  private void send(Origin origin, int maxBytes) {
    post.send(origin.island, Post.Channel.REQUEST, origin.writeLetter(maxBytes, replica.time()));
    requestsSent = Origin.requestsSent(replica.store());
  }

  private @Nullable Command<?> nextRelease(String island) {
    Origin origin = origins.get(island);
    return origin != null && reader.canRelease(origin) && stride.mayStep()
        ? new PartialCommand.Release(island)
        : null;
  }

  private @Nullable Command<?> nextAsk(String island) {
    Origin origin = origins.get(island);
    if (origin == null) {
      return null;
    }
    long now = replica.loop().nanos();
    boolean rested = now - quietUntil.getOrDefault(island, now) >= 0;
    boolean due = fillsLetter(origin) || (rested && !origin.unsent.isEmpty());
    long room = due ? post.room(island, Post.Channel.REQUEST) : 0;
    if (room <= 0 || (fillsLetter(origin) && !stride.mayStep())) {
      return null;
    }
    quietUntil.put(island, now + QUIET_NANOS);
    return new PartialCommand.Ask(island, (int) Math.min(room, Post.MAX_LETTER_BYTES / 2));
  }

  private final class Replies implements Post.Reader {
    @Override
    public void read(String from, byte[] letter) {
      reader.read(origin(from), letter);
    }

    @Override
    public void restarted(String island) {
      Origin origin = origins.get(island);
      if (origin != null) {
        reader.orphan(origin);
        askAgain(origin);
      }
    }
  }
}
