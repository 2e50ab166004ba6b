package interisland.cluster.fence;

import interisland.base.time.Loop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Packs the passed queries, or the answers, of one turn of the fence loop into few datagrams. One
 * each would cost a node that is behind more than answering does. The loop owns it.
 */
final class DatagramPacker {
  /** With the headers, this fits an Ethernet frame. A larger item travels alone. */
  private static final int FULL_BYTES = 1380;

  private static final int ITEM_HEADER_BYTES = Long.BYTES + Character.BYTES;

  /** A query or its answer, with the asker's number for it. */
  record Item(long number, byte[] bytes) {}

  private record Way(FencePeer peer, long channel) {}

  private final FenceMessage.Kind kind;
  private final Loop loop;
  private final FenceNetwork network;
  private final FenceCodec wire;
  private final ByteBuffer body = ByteBuffer.allocate(ITEM_HEADER_BYTES + Fence.MAX_PASSED_BYTES);
  private final Map<Way, List<Item>> gathered = new LinkedHashMap<>();

  DatagramPacker(FenceMessage.Kind kind, Loop loop, FenceNetwork network, FenceCodec wire) {
    this.kind = kind;
    this.loop = loop;
    this.network = network;
    this.wire = wire;
  }

  static List<Item> unpack(FenceMessage message) {
    List<Item> items = new ArrayList<>();
    for (ByteBuffer in = ByteBuffer.wrap(message.body()); in.hasRemaining(); ) {
      Item item = new Item(in.getLong(), new byte[in.getChar()]);
      in.get(item.bytes());
      items.add(item);
    }
    return items;
  }

  /** Sends an item once the tasks that are now on the loop have run. */
  void add(FencePeer peer, long channel, Item item) {
    if (gathered.isEmpty()) {
      loop.execute(this::flush);
    }
    gathered.computeIfAbsent(new Way(peer, channel), _ -> new ArrayList<>()).add(item);
  }

  private void flush() {
    gathered.forEach(
        (way, items) -> {
          for (Item item : items) {
            int end = body.position() + ITEM_HEADER_BYTES + item.bytes().length;
            if (body.position() > 0 && end > FULL_BYTES) {
              send(way);
            }
            body.putLong(item.number()).putChar((char) item.bytes().length).put(item.bytes());
          }
          send(way);
        });
    gathered.clear();
  }

  private void send(Way way) {
    byte[] bytes = new byte[body.position()];
    body.flip().get(bytes).clear();
    network.send(way.peer().address(), wire.write(kind, way.channel(), 0, 0, bytes));
  }
}
