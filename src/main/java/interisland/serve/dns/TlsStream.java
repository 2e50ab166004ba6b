package interisland.serve.dns;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/**
 * The server's end of DNS over TLS (RFC 7858). It works in its thread's buffers and keeps only what
 * is left over, so an idle connection holds little.
 */
final class TlsStream extends TcpStream {
  /** Room for a whole TLS record, and a part of the next. */
  private static final int RECORD_ROOM_BYTES = 34 << 10;

  /** What is charged for the engine, whose handshake may gather a message of up to this size. */
  private static final int ENGINE_BYTES = 32 << 10;

  /** What an engine holds between handshakes, beside what it keeps of the client's messages. */
  private static final int IDLE_ENGINE_BYTES = 8 << 10;

  /** Only a client that asks for handshakes and does not read them can get this far. */
  private static final int MAX_UNSENT_BYTES = 128 << 10;

  private static final String PROTOCOL = "dot";

  private static final class Buffers {
    final ByteBuffer received = ByteBuffer.allocate(RECORD_ROOM_BYTES);
    final ByteBuffer decrypted = ByteBuffer.allocate(2 * RECORD_ROOM_BYTES);
    final ByteBuffer encrypted = ByteBuffer.allocate(RECORD_ROOM_BYTES);
  }

  private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);

  private final SSLEngine engine;
  private ByteBuffer partialRecord = ByteBuffer.allocate(0);
  private ByteBuffer unread = ByteBuffer.allocate(0);
  private ByteBuffer unsent = ByteBuffer.allocate(0);
  private boolean ended;

  /** The bytes of the records that gave no data. The engine may have kept them all. */
  private long swallowed;

  TlsStream(SocketChannel channel, SSLContext context) {
    super(channel);
    engine = context.createSSLEngine();
    engine.setUseClientMode(false);
    engine.setHandshakeApplicationProtocolSelector(
        (_, offered) -> offered.contains(PROTOCOL) ? PROTOCOL : "");
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    if (!hasUnread()) {
      receive();
    }
    int count = Math.min(unread.remaining(), into.remaining());
    into.put(unread.slice(unread.position(), count));
    unread =
        count == unread.remaining()
            ? ByteBuffer.allocate(0)
            : unread.position(unread.position() + count);
    return count == 0 && ended ? -1 : count;
  }

  private void receive() throws IOException {
    ByteBuffer received = BUFFERS.get().received.clear().put(partialRecord);
    ByteBuffer decrypted = BUFFERS.get().decrypted.clear();
    ended = channel.read(received) < 0;
    received.flip();
    while (received.hasRemaining()) {
      SSLEngineResult result = engine.unwrap(received, decrypted);
      if (result.bytesConsumed() == 0) {
        break;
      }
      swallowed += result.bytesProduced() == 0 ? result.bytesConsumed() : 0;
      advanceHandshake();
    }
    ended |= engine.isInboundDone();
    partialRecord = join(received);
    unread = join(decrypted.flip());
  }

  private void advanceHandshake() throws IOException {
    while (true) {
      switch (engine.getHandshakeStatus()) {
        case NEED_TASK -> engine.getDelegatedTask().run();
        case NEED_WRAP -> encrypt(ByteBuffer.allocate(0));
        default -> {
          return;
        }
      }
    }
  }

  @Override
  public int write(ByteBuffer from) throws IOException {
    int start = from.position();
    while (flush() && from.hasRemaining()) {
      encrypt(from);
    }
    return from.position() - start;
  }

  /** Adds one record to what is unsent. */
  private void encrypt(ByteBuffer from) throws IOException {
    ByteBuffer encrypted = BUFFERS.get().encrypted.clear();
    SSLEngineResult result = engine.wrap(from, encrypted);
    if (result.bytesProduced() == 0 || unsent.remaining() > MAX_UNSENT_BYTES) {
      throw new SSLException("the client takes no more");
    }
    unsent = join(unsent, encrypted.flip());
  }

  @Override
  boolean flush() throws IOException {
    if (unsent.hasRemaining() && channel.write(unsent) > 0) {
      unsent = join(unsent);
    }
    return !unsent.hasRemaining();
  }

  @Override
  boolean hasUnread() {
    return unread.hasRemaining() || ended;
  }

  @Override
  int heldBytes() {
    int engineBytes =
        engine.getHandshakeStatus() == SSLEngineResult.HandshakeStatus.NOT_HANDSHAKING
            ? (int) Math.min(ENGINE_BYTES, IDLE_ENGINE_BYTES + swallowed)
            : ENGINE_BYTES;
    return engineBytes + partialRecord.capacity() + unread.capacity() + unsent.capacity();
  }

  /** Tells the client that nothing was cut off. */
  @Override
  public void close() throws IOException {
    engine.closeOutbound();
    advanceHandshake();
    var _ = flush();
    super.close();
  }

  /** Moves what remains of some buffers to one of just that size. */
  private static ByteBuffer join(ByteBuffer... parts) {
    int size = 0;
    for (ByteBuffer part : parts) {
      size += part.remaining();
    }
    ByteBuffer whole = ByteBuffer.allocate(size);
    for (ByteBuffer part : parts) {
      whole.put(part);
    }
    return whole.flip();
  }
}
