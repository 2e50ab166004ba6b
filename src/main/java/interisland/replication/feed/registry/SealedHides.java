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

/**
 * Has an island's subscribers keep its hidden patterns, sealed with its own key. They give them
 * back when it has been restored or rebuilt. Unlike {@link LostHides} this covers zones that never
 * left, but it needs a key that the island still has. It runs only while a command is applied.
 */
public record SealedHides(Context context, Registry registry) {
  private static final byte[] PURPOSE = {'h', 'i', 'd', 'e'};

  /** The patterns are padded to a multiple of this, so that their length tells little. */
  private static final int BLOCK_BYTES = 256;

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
    send(registry.own().subscribers.keySet());
  }

  /** An island that has yet to give back what it keeps is sent nothing in its place. */
  void send(Collection<String> islands) {
    Registry.Settings settings = registry.settings;
    Keyring keyring = context.directory().keyring();
    if ((settings.hidden.isEmpty() && settings.hideOrders == 0)
        || !keyring.knows(context.island())) {
      return;
    }
    ByteWriter text = new ByteWriter().varint(registry.own().epoch()).varint(settings.hideOrders);
    text.varint(registry.own().heartbeat.signed().number()).varint(settings.hidden.size());
    settings.hidden.forEach(pattern -> text.sized(pattern.name().wire()));
    byte[] plain = text.toBytes();
    byte[] padded = Arrays.copyOf(plain, Math.ceilDiv(plain.length, BLOCK_BYTES) * BLOCK_BYTES);
    var keep = new Control.KeepSealed(keyring.seal(context.island(), PURPOSE, padded));
    islands.stream()
        .filter(island -> registry.topology().isIsland(island) && !settings.awaitsHidesOf(island))
        .forEach(island -> context.send(island, new Control(context.island(), 0, keep)));
  }

  /** At a subscriber. */
  public void keep(String origin, byte[] sealed) {
    if (sealed.length <= MAX_BYTES) {
      context.store().put(key(origin), sealed);
    }
  }

  /** At a subscriber: the origin has begun anew. */
  void giveBack(String origin) {
    byte[] sealed = context.store().get(key(origin));
    if (sealed != null) {
      context.send(origin, new Control(origin, 0, new Control.KeptSealed(sealed)));
    }
  }

  /**
   * At the origin: the patterns that an island gave back, and that must be hidden again. They
   * outdate the notes and reports of islands that heard less.
   */
  public List<ZonePattern> open(String island, byte[] sealed) {
    Registry.Settings settings = registry.settings;
    Optional<byte[]> plain =
        settings.awaitsHidesOf(island)
            ? context.directory().keyring().open(context.island(), PURPOSE, sealed)
            : Optional.empty();
    if (plain.isEmpty()) {
      return List.of();
    }
    ByteReader in = new ByteReader(plain.get());
    long epoch = in.varint();
    long orders = in.varint();
    // A zone may have been hidden after the note, but within the same heartbeat.
    settings.restoredBeats.merge(epoch, Math.max(0, in.varint() - 1), Math::max);
    if (orders <= settings.restoredHideOrders.getOrDefault(epoch, -1L)) {
      return List.of();
    }
    settings.restoredHideOrders.put(epoch, orders);
    List<ZonePattern> patterns = new ArrayList<>();
    for (int left = in.count(Choice.MAX_PATTERNS); left > 0; left--) {
      patterns.add(new ZonePattern(Name.fromWire(in.sized())));
    }
    return patterns.stream().filter(registry::mayHaveLostHide).toList();
  }

  private static byte[] key(String origin) {
    return FeedTable.SEALED_HIDES.key(origin).toBytes();
  }
}
