package interisland.dtn.link;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms;
import interisland.base.health.FadingAlarms;
import interisland.dtn.bundle.Bundle;
import interisland.dtn.bundle.Endpoint;
import interisland.dtn.bundle.Reassembler;
import interisland.dtn.link.coding.Copies;
import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.frame.LinkVersion;
import interisland.dtn.link.frame.Sizes;
import interisland.dtn.link.routing.Topology;
import interisland.dtn.link.wire.ConvergenceLayer;
import interisland.federation.trust.Keyring;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Puts frames into bundles, authenticated between neighbours, and takes them out. */
final class BundleFraming {
  record Opened(String neighbour, Creation created, Frame frame, byte[] tag) {}

  /** A complaint that may be due only to a directory that is behind. */
  record Doubt(String subject, String cause, Predicate<Topology> holds) {}

  /** With its source, this tells a bundle from all others. */
  record Creation(long time, int sequence) {}

  /** A fragment's offset and total length. */
  private static final int FRAGMENT_BYTES = 6;

  private static final int SERVICE = 1;

  /** Outlasts a conjunction in an agent's store, and still takes only four bytes. */
  private static final long LIFETIME_MS = Duration.ofDays(45).toMillis();

  private static final AlarmKind ALARM = AlarmKind.BAD_BUNDLES;
  private static final long ALARM_MS = 600_000;

  /** Fewer may be damage on the way, which repair makes up for. */
  private static final int DELETED_FOR_ALARM = 3;

  private final FadingAlarms alarms;
  private final Lifetimes lifetimes = new Lifetimes();
  private final VersionAlarms versions;
  private final Reassembler fragments = new Reassembler();
  private final Consumer<Doubt> doubts;

  /** An entry lasts while {@link Copies} holds its frame, so that each copy is the same bundle. */
  private final Map<Frame, Creation> repeated = new WeakHashMap<>();

  private final Map<String, Long> arrived = new HashMap<>();

  /** The neighbours whose last bundle matched our keys. */
  private final Set<String> matched = new HashSet<>();

  private final Map<String, Long> mismatchedAt = new HashMap<>();

  private int sequence;
  private long deleted;
  private long deletedAt;

  BundleFraming(Alarms alarms, RandomGenerator random, Consumer<Doubt> doubts) {
    this.doubts = doubts;
    this.alarms = new FadingAlarms(alarms, ALARM, ALARM_MS);
    this.versions = new VersionAlarms(alarms);
    // An island's gateways share a node number, so each counts from a place of its own.
    this.sequence = random.nextInt();
  }

  byte[] wrap(Topology topology, Keyring voice, String neighbour, Frame frame, long now) {
    byte[] body = frame.toBytes();
    if (frame instanceof Frame.SizeProbe(int bytes)) {
      int excess =
          wrap(topology, voice, neighbour, frame, Arrays.copyOf(body, bytes), now).length - bytes;
      body = Arrays.copyOf(body, bytes - excess);
    }
    return wrap(topology, voice, neighbour, frame, body, now);
  }

  private byte[] wrap(
      Topology topology, Keyring voice, String neighbour, Frame frame, byte[] body, long now) {
    byte[] tag = voice.mac(neighbour, body, 0, body.length);
    Creation created =
        frame instanceof Frame.Lone
            ? repeated.computeIfAbsent(frame, _ -> create(now))
            : create(now);
    return Bundle.of(
            Endpoint.ipn(topology.number(topology.self()), SERVICE),
            Endpoint.ipn(
                topology.number(neighbour),
                frame instanceof Frame.Spare ? ConvergenceLayer.SPARE_SERVICE : SERVICE),
            created.time(),
            created.sequence(),
            LIFETIME_MS,
            new ByteWriter().raw(body).raw(tag).toBytes())
        .encode();
  }

  /** A bundle as the fewest fragments of about equal size that fit datagrams of so many bytes. */
  static List<byte[]> split(byte[] whole, int datagramBytes) {
    Bundle bundle = Bundle.decode(whole);
    int payload = bundle.payload().length;
    int count = Math.ceilDiv(payload, datagramBytes - FRAGMENT_BYTES - (whole.length - payload));
    return bundle.split(Math.ceilDiv(payload, count)).stream().map(Bundle::encode).toList();
  }

  private Creation create(long now) {
    return new Creation(now, sequence++ & 0xffff);
  }

  /** Empty for a fragment, a frame that we cannot read, and all that no known party sent to us. */
  Optional<Opened> open(Topology topology, byte[] datagram, String address, long now) {
    Optional<Bundle> whole;
    try {
      Bundle part = Bundle.decode(datagram);
      Optional<String> named = topology.name(part.source().node());
      named.ifPresent(
          party ->
              arrived.merge(party, (long) datagram.length + Sizes.IP_AND_UDP_BYTES, Long::sum));
      whole = fragments.accept(part, address + " " + named.orElse(""));
    } catch (MalformedException e) {
      if (Bundle.begins(datagram)) {
        deleted(String.valueOf(e.getMessage()), now);
      }
      return Optional.empty();
    }
    if (whole.isEmpty() || whole.get().primary().isAdministrative()) {
      return Optional.empty();
    }
    Bundle bundle = whole.get();
    long service = bundle.destination().service();
    if (service != SERVICE && service != ConvergenceLayer.SPARE_SERVICE) {
      deleted("it is for " + bundle.destination(), now);
      return Optional.empty();
    }
    String from = topology.name(bundle.source().node()).orElse(null);
    if (from == null) {
      String why =
          topology.wasRemoved(bundle.source().node())
              ? ", since it was removed. This clears ten minutes after its last bundle"
              : "";
      doubts.accept(
          new Doubt(
              "unknown-party",
              bundle.source() + " sends bundles but is not in the federation" + why,
              later -> later.name(bundle.source().node()).isEmpty()));
      return Optional.empty();
    }
    byte[] payload = bundle.payload();
    int length = Math.max(0, payload.length - Keyring.MAC_BYTES);
    byte[] tag = Arrays.copyOfRange(payload, length, payload.length);
    Predicate<Topology> fails = known -> !known.keyring().checkMac(from, payload, 0, length, tag);
    if (fails.test(topology)) {
      if (topology.keyring().namesListedKeys(from, tag)) {
        deleted("its payload is damaged or forged", now);
        return Optional.empty();
      }
      if (mayBeDamage(from, now)) {
        return Optional.empty();
      }
      doubts.accept(
          new Doubt(
              from,
              "its bundles for "
                  + bundle.destination()
                  + " do not match our keys; compare the federation and its addresses for us",
              fails));
      return Optional.empty();
    }
    matched.add(from);
    if (topology.name(bundle.destination().node()).filter(topology.self()::equals).isEmpty()) {
      deleted("it is for " + bundle.destination(), now);
      return Optional.empty();
    }
    if (lifetimes.isOver(from, bundle, now)) {
      return Optional.empty();
    }
    try {
      byte[] body = Arrays.copyOf(payload, length);
      int version = Frame.version(body);
      versions.heard(from, version, now);
      var created =
          new Creation(bundle.primary().creationTime(), (int) bundle.primary().sequence());
      return Optional.ofNullable(version == LinkVersion.NUMBER ? Frame.read(body) : null)
          .map(frame -> new Opened(from, created, frame, tag));
    } catch (MalformedException e) {
      complain(from, String.valueOf(e.getMessage()), now);
      return Optional.empty();
    }
  }

  /** Whether a bundle that names unknown keys is a lone one, from a neighbour that has ours. */
  private boolean mayBeDamage(String from, long now) {
    Long last = mismatchedAt.put(from, now);
    return matched.remove(from) && (last == null || Math.abs(now - last) > ALARM_MS);
  }

  /** All that has come under a party's name, with IP and UDP headers. Nothing proves the name. */
  long wireBytesFrom(String party) {
    return arrived.getOrDefault(party, 0L);
  }

  private void deleted(String cause, long now) {
    deleted = Math.abs(now - deletedAt) > ALARM_MS ? 1 : deleted + 1;
    deletedAt = now;
    if (deleted >= DELETED_FOR_ALARM) {
      complain("deleted", deleted + " bundles were deleted on arrival. The last: " + cause, now);
    }
  }

  /** Raises an alarm, which clears once the cause has not come up for a while. */
  void complain(String subject, String cause, long now) {
    alarms.raise(subject, cause, now);
  }

  void clearOldAlarms(Topology topology, long now) {
    versions.forgetAllBut(topology);
    alarms.clearOld(now);
  }
}
