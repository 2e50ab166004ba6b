package interisland.replication.partial.ask;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.feed.wire.Stamp;
import interisland.replication.partial.wire.ReplySection;
import interisland.replication.partial.wire.ReplySection.Item;
import interisland.replication.partial.wire.ReplySection.Seal;
import interisland.replication.partial.wire.ZoneLists;
import interisland.replication.partial.wire.ZoneQueues;
import interisland.zone.Zone;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes replies for a zone that is held whole. Its names need no subscription, so a reply only
 * confirms, and counts once the whole replica has reached it. It is for the state loop.
 */
record EarlyReplies(
    StateContext replica, Holdings holdings, ZoneLists lists, PartialListener listener) {
  private static final int AT_ONCE = 500;

  /** After this, a reply that a whole replica never caught up with is asked for again. */
  private static final long LIMIT_MS = 30 * Holdings.DAY_MS;

  private record Early(
      Name apex, long epoch, long sequence, @Nullable Stamp changed, Name name, long arrivedAt) {}

  void passOver(Origin origin, ReplySection section, Seal seal) {
    for (Item item : section.items()) {
      // The name stays listed, for when its zone is partial again.
      if (item.verdict() != null) {
        origin.forget(section.apex(), item.name());
      }
      if (item.asked()) {
        confirm(origin, section.apex(), seal.epoch(), seal.sequence(), seal.changed(), item.name());
      } else {
        origin.voidLateReplies(item.name());
      }
    }
  }

  /** Notes a whole zone's seal, since the late replies that follow it name no version. */
  void sealed(Origin origin, Name apex, Seal seal) {
    byte[] version =
        seal.changed()
            .write(new ByteWriter().varint(seal.epoch()).varint(seal.sequence()))
            .toBytes();
    replica.store().put(origin.lastSealKey(apex), version);
  }

  /**
   * Takes a late verdict, which is no newer than its zone's last seal. Returns false if that came
   * before the zone was whole.
   */
  boolean confirmLate(Origin origin, Name apex, Name name) {
    byte[] version = replica.store().get(origin.lastSealKey(apex));
    if (version != null) {
      ByteReader in = new ByteReader(version);
      confirm(
          origin,
          apex,
          in.varint(),
          in.varint(),
          in.remaining() > 0 ? Stamp.read(in) : Stamp.START,
          name);
    }
    return version != null;
  }

  private void confirm(
      Origin origin, Name apex, long epoch, long sequence, Stamp changed, Name name) {
    Early early = new Early(apex, epoch, sequence, changed, name, replica.elapsed());
    if (!isAhead(origin, early)) {
      settle(origin, early);
    } else {
      origin.earlyByZone.add(apex, Cbor.encode(early));
    }
  }

  boolean isDue(Origin origin, long now) {
    return origin.earlyByZone.apexes().stream()
        .anyMatch(apex -> isDue(origin, origin.earlyByZone.first(apex), now));
  }

  private boolean isDue(Origin origin, byte[] queued, long now) {
    Early early = Cbor.decode(queued, Early.class);
    return !isAhead(origin, early) || now - early.arrivedAt > LIMIT_MS;
  }

  void release(Origin origin) {
    long now = replica.elapsed();
    int left = AT_ONCE;
    ZoneQueues queues = origin.earlyByZone;
    for (Name apex : List.copyOf(queues.apexes())) {
      for (;
          left > 0 && queues.apexes().contains(apex) && isDue(origin, queues.first(apex), now);
          left--) {
        settle(origin, Cbor.decode(queues.take(apex), Early.class));
      }
    }
  }

  private void settle(Origin origin, Early early) {
    if (hasLeft(origin, early) || !isReached(early)) {
      origin.settle(early.name);
      listener.arrived(early.name, Arrival.OTHER);
    } else {
      listener.arrived(early.name, origin.answered(early.apex, early.name));
    }
  }

  /** The zone is gone or has another origin, so the reply confirms nothing that is shown. */
  private boolean hasLeft(Origin origin, Early early) {
    Zone zone = replica.zones().snapshot().get(early.apex);
    return (zone == null || !zone.info().origin().equals(origin.island));
  }

  /** Whether a feed has yet to bring the reply's version. None will to a zone that is partial. */
  private boolean isAhead(Origin origin, Early early) {
    Zone zone = replica.zones().snapshot().get(early.apex);
    return zone != null && zone.whole() && !hasLeft(origin, early) && !isReached(early);
  }

  private boolean isReached(Early early) {
    Zone zone = replica.zones().snapshot().get(early.apex);
    return zone != null
        && !ReplySection.isLater(early.epoch, early.sequence, zone.head())
        && (early.epoch != zone.head().epoch()
            || lists.isShownOnBranchOf(
                zone.info().origin(),
                early.apex,
                Objects.requireNonNullElse(early.changed, Stamp.START)));
  }
}
