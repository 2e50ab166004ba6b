package interisland.replication.feed.registry;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.federation.trust.Keyring;
import interisland.replication.feed.wire.Choice;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.FeedTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Has an island's subscribers and witnesses keep its hidden patterns, sealed with its own key. They
 * give them back when it has been restored or rebuilt. Unlike {@link LostHides} this covers zones
 * that never left, but it needs a key that the island still has. It runs only while a command is
 * applied.
 */
public record SealedHides(Context context, Registry registry) {
  private static final byte[] PURPOSE = {'h', 'i', 'd', 'e'};

  /** The patterns are padded to a multiple of this, so that their length tells little. */
  private static final int BLOCK_BYTES = 256;

  /** The most earlier epochs that a note speaks for. They fit in its spare block. */
  private static final int MAX_EARLIER = 8;

  private static final int MAX_BYTES = (Choice.MAX_PATTERNS + 2) * (BLOCK_BYTES + 2);

  /** At the origin: the hidden patterns have changed. */
  public void changed() {
    registry.settings.hideOrders++;
    sendToAll();
  }

  /** At the origin: seals the patterns again if its key has changed. */
  public void review() {
    if (!registry.settings.hidden.isEmpty() && registry.settings.hidesSealedWith != keyIds()) {
      sendToAll();
    }
  }

  private int keyIds() {
    return context.directory().keyring().keyIds(context.island());
  }

  private void sendToAll() {
    registry.settings.hidesSealedWith = keyIds();
    SortedSet<String> islands = new TreeSet<>(registry.takeOwn().subscribers.keySet());
    islands.addAll(context.directory().witnesses());
    send(islands);
  }

  /**
   * An island that has yet to give back what it keeps is sent nothing in its place. One that has is
   * sent that too, though it is not hidden yet, since another restore may follow.
   */
  public void send(Collection<String> islands) {
    Registry.Settings settings = registry.settings;
    Keyring keyring = context.directory().keyring();
    List<ZonePattern> hidden =
        Stream.concat(
                settings.hidden.stream(), new RecalledHides(context, registry).lost().stream())
            .limit(Choice.MAX_PATTERNS)
            .toList();
    if ((hidden.isEmpty() && settings.hideOrders == 0) || !keyring.knows(context.island())) {
      return;
    }
    ByteWriter text =
        new ByteWriter().varint(registry.takeOwn().epoch()).varint(settings.hideOrders);
    text.varint(registry.takeOwn().heartbeat.signed().number()).varint(hidden.size());
    hidden.forEach(pattern -> text.sized(pattern.name().wire()));
    writeEarlier(text);
    byte[] plain = text.toBytes();
    byte[] padded = Arrays.copyOf(plain, Math.ceilDiv(plain.length, BLOCK_BYTES) * BLOCK_BYTES);
    var keep = new Control.KeepSealed(keyring.seal(context.island(), PURPOSE, padded));
    islands.stream()
        .filter(island -> registry.topology().isIsland(island) && !settings.awaitsHidesOf(island))
        .forEach(island -> context.send(island, new Control(context.island(), 0, keep)));
  }

  /**
   * A note takes the place of an earlier epoch's, so it says how much of that epoch it knows. It
   * cannot while a suffix is closed, as that may stand for patterns which did not fit.
   */
  private void writeEarlier(ByteWriter text) {
    Registry.Settings settings = registry.settings;
    List<Long> epochs =
        settings.restoredHideOrders.reversed().keySet().stream()
            .limit(context.suffixes().closed().isEmpty() ? MAX_EARLIER : 0)
            .toList();
    text.varint(epochs.size());
    for (long epoch : epochs) {
      text.varint(epoch).varint(settings.restoredHideOrders.getOrDefault(epoch, 0L));
      text.varint(settings.restoredBeats.getOrDefault(epoch, 0L));
    }
  }

  /** At a subscriber. */
  public void keep(String origin, byte[] sealed) {
    if (sealed.length <= MAX_BYTES) {
      context.store().put(key(origin), sealed);
    }
  }

  /** At a subscriber: the origin has begun anew. */
  public void giveBack(String origin) {
    byte[] sealed = context.store().get(key(origin));
    if (sealed != null) {
      context.send(origin, new Control(origin, 0, new Control.KeptSealed(sealed)));
    }
  }

  /**
   * At the origin: collects the patterns that an island gave back. They outdate the notes and
   * reports of islands that heard less.
   */
  public void hear(String island, byte[] sealed) {
    Registry.Settings settings = registry.settings;
    Optional<byte[]> plain =
        settings.awaitsHidesOf(island)
            ? context.directory().keyring().open(context.island(), PURPOSE, sealed)
            : Optional.empty();
    if (plain.isEmpty()) {
      return;
    }
    ByteReader in = new ByteReader(plain.get());
    long epoch = in.varint();
    long orders = in.varint();
    // A zone may have been hidden after the note, but within the same heartbeat.
    if (!advance(epoch, orders, Math.max(0, in.varint() - 1))) {
      return;
    }
    List<ZonePattern> patterns = new ArrayList<>();
    for (int left = in.count(Choice.MAX_PATTERNS); left > 0; left--) {
      patterns.add(new ZonePattern(Name.fromWire(in.sized())));
    }
    RecalledHides recalled = new RecalledHides(context, registry);
    recalled.addNote(epoch, patterns);
    for (int left = in.remaining() == 0 ? 0 : in.count(MAX_EARLIER); left > 0; left--) {
      long earlier = in.varint();
      long itsOrders = in.varint();
      var _ = advance(earlier, itsOrders, in.varint());
      if (itsOrders == settings.restoredHideOrders.getOrDefault(earlier, -1L)) {
        recalled.addNote(earlier, List.of());
      }
    }
  }

  /** Notes how far an earlier epoch's hides are known, and says whether that has further orders. */
  private boolean advance(long epoch, long orders, long beat) {
    Registry.Settings settings = registry.settings;
    settings.restoredBeats.merge(epoch, beat, Math::max);
    boolean further = orders > settings.restoredHideOrders.getOrDefault(epoch, -1L);
    settings.restoredHideOrders.merge(epoch, orders, Math::max);
    return further;
  }

  private static byte[] key(String origin) {
    return FeedTable.SEALED_HIDES.key(origin).toBytes();
  }
}
