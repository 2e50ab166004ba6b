package interisland.replication.feed.wire;

import interisland.base.codec.MalformedException;
import interisland.base.store.Store;
import interisland.cluster.state.Command;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dtn.directory.Directory;
import interisland.dtn.stream.Transport;
import interisland.federation.trust.Keyring;
import interisland.origin.suffixes.OwnSuffixes;
import interisland.zone.Zone;
import interisland.zone.ZoneEditor;
import interisland.zone.journal.Ledger;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the parts of the feeds borrow from their node. */
public record Context(
    StateContext replica,
    Ledger ledger,
    Transport transport,
    Directory directory,
    OwnSuffixes suffixes) {
  private static final String PURPOSE = "feed";
  private static final int ZONE_WORK = 16;

  public String island() {
    return replica.island();
  }

  public Store store() {
    return replica.store();
  }

  public ZoneEditor editor() {
    return replica.zones();
  }

  public @Nullable Zone zone(Name apex) {
    return replica.zones().snapshot().get(apex);
  }

  /** A stretch of mission time, lengthened in a fast lab so that it lasts a real minimum. */
  public long atLeast(long missionMs, long realMs) {
    return Math.max(missionMs, replica.clock().during(realMs));
  }

  /** Mission time since {@code time}. A clock that was set back counts as time gone by. */
  public long since(long time) {
    return Math.abs(replica.clock().now() - time);
  }

  /** Counts a message's work on so many zones, which compress to almost nothing. */
  public void spendOnZones(long zones) {
    transport.spend(zones * ZONE_WORK);
  }

  public void send(String island, Control control) {
    transport.send(island, Transport.Channel.CONTROL, control.encode());
  }

  /** Sends places of an origin's zones in no session, in as many messages as they need. */
  public void send(
      String island,
      String origin,
      Stream<Control.Place> places,
      Function<List<Control.Place>, Control.Body> kind) {
    places
        .gather(Gatherers.windowFixed(Control.MAX_PLACES))
        .forEach(some -> send(island, new Control(origin, 0, kind.apply(some))));
  }

  /** Any thread may call. */
  public byte[] sign(byte[] statement) {
    return sign(directory.keyring(), statement);
  }

  public static byte[] sign(Keyring signer, byte[] statement) {
    return signer.sign(PURPOSE, statement);
  }

  public void verify(String origin, byte[] statement, byte[] signature) {
    if (!directory.keyring().verify(origin, PURPOSE, statement, signature)) {
      throw new MalformedException("it is not what " + origin + " signed");
    }
  }

  /** Proposes a command and, back on the state loop, says whether it is known to have applied. */
  @SuppressWarnings("FutureReturnValueIgnored") // the callback takes the failure
  public void propose(Command<?> command, Consumer<Boolean> applied) {
    replica
        .propose(command)
        .whenComplete(
            (result, failure) -> replica.loop().execute(() -> applied.accept(failure == null)));
  }

  /** Does slow work in the background, and takes its result on the state loop. */
  public <T> void inBackground(Supplier<T> work, Consumer<T> done) {
    replica
        .background()
        .execute(
            () -> {
              T result = work.get();
              replica.loop().execute(() -> done.accept(result));
            });
  }

  /** Whether the zone is an own one that goes with its suffix, as all but the local zones do. */
  public boolean isHeldByDeed(Zone zone) {
    return zone.info().origin().equals(island()) && !suffixes.local().has(zone.apex());
  }
}
