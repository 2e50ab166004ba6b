package interisland.dtn.tcp;

import interisland.base.codec.ByteWriter;
import interisland.base.heap.HeapBudget;
import interisland.dtn.link.wire.Overhead;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** ION's simple layer: each bundle follows its length in 32 bits, and length 0 is a keepalive. */
final class StcpSession extends Session {
  StcpSession(Socket socket, String address, HeapBudget.Pool pool) {
    super(socket, address, pool);
  }

  /** There is no handshake, and a peer need not send anything. */
  @Override
  DataInputStream begin(DataInputStream in) throws IOException {
    socket.setSoTimeout(0);
    return in;
  }

  @Override
  void read(DataInputStream in, Consumer<byte[]> bundles) throws IOException {
    while (isOpen()) {
      readBundle(in, bundles);
      charge(0);
    }
  }

  private void readBundle(DataInputStream in, Consumer<byte[]> bundles) throws IOException {
    byte[] bundle = bytes(in, Integer.toUnsignedLong(in.readInt()), MAX_BUNDLE_BYTES);
    if (bundle.length > 0) {
      bundles.accept(bundle);
    }
  }

  @Override
  int arrivingBytes() {
    return 0;
  }

  @Override
  List<byte[]> messages(long transfer, byte[] bundle) {
    return List.of(new ByteWriter().u32(bundle.length).raw(bundle).toBytes());
  }

  @Override
  void written(long transfer) {
    outbox.finish(transfer);
  }

  @Override
  boolean isTwoWay() {
    return false;
  }

  @Override
  byte[] keepalive() {
    return new byte[Integer.BYTES];
  }

  @Override
  Duration keepalivePause() {
    return KEEPALIVE;
  }

  @Override
  Overhead overhead() {
    return Overhead.STCP;
  }

  @Override
  int largestBundle() {
    return MAX_BUNDLE_BYTES;
  }

  @Override
  boolean claimsToBe(long node) {
    return false;
  }
}
