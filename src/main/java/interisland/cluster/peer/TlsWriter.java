package interisland.cluster.peer;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;

/**
 * The sending end of a peer connection. Unlike an {@code SSLSocket} it can write without waiting
 * for a peer that has stopped reading. One thread at a time may use it.
 */
final class TlsWriter implements Closeable {
  private static final int STUCK_MS = 5000;

  private final SocketChannel channel;
  private final Selector writable;
  private final SSLEngine engine;
  private final ByteBuffer sealed;
  private ByteBuffer[] plain = {ByteBuffer.allocate(0)};

  /** The channel is connected. */
  TlsWriter(SSLContext tls, SocketChannel channel) throws IOException {
    this.channel = channel;
    engine = tls.createSSLEngine();
    engine.setUseClientMode(true);
    SSLParameters offer = engine.getSSLParameters();
    offer.setProtocols(new String[] {"TLSv1.3"});
    // Java would also make a P-256 key, which no peer picks and which slows a start.
    offer.setNamedGroups(new String[] {"x25519"});
    engine.setSSLParameters(offer);
    sealed = ByteBuffer.allocate(engine.getSession().getPacketBufferSize()).flip();
    writable = Selector.open();
  }

  /** Returns the first byte that the peer sends, which it does once it has accepted us. */
  int shakeHands() throws IOException {
    Socket socket = channel.socket();
    socket.setTcpNoDelay(true);
    // What a closed connection still held would arrive late, and its end pass for our death.
    socket.setSoLinger(true, 0);
    socket.setSoTimeout(TlsNetwork.HANDSHAKE_MS);
    ByteBuffer received = ByteBuffer.allocate(sealed.capacity());
    ByteBuffer opened = ByteBuffer.allocate(engine.getSession().getApplicationBufferSize());
    engine.beginHandshake();
    while (opened.position() == 0) {
      switch (engine.getHandshakeStatus()) {
        case NEED_TASK -> engine.getDelegatedTask().run();
        case NEED_WRAP -> {
          seal();
          channel.write(sealed);
        }
        default -> open(received, opened);
      }
    }
    channel.configureBlocking(false).register(writable, SelectionKey.OP_WRITE);
    return opened.get(0);
  }

  /** Begins a message, once the last is written. Returns whether all of it has gone. */
  boolean write(byte[] message) throws IOException {
    plain =
        new ByteBuffer[] {
          ByteBuffer.allocate(Integer.BYTES).putInt(0, message.length), ByteBuffer.wrap(message)
        };
    return push();
  }

  /** Waits until the message has gone. TCP itself would take minutes to give up on a path. */
  void finish() throws IOException {
    while (!push()) {
      if (writable.select(_ -> {}, STUCK_MS) == 0) {
        throw new IOException("the peer takes nothing more");
      }
    }
  }

  /** Any thread may call. The writer's next call fails, and it must still {@link #close}. */
  void abort() {
    TlsNetwork.discard(channel);
    writable.wakeup();
  }

  @Override
  public void close() throws IOException {
    try (writable) {
      channel.close();
    }
  }

  private boolean push() throws IOException {
    while (true) {
      if (sealed.hasRemaining()) {
        channel.write(sealed);
        if (sealed.hasRemaining()) {
          return false;
        }
      }
      if (!plain[0].hasRemaining() && !plain[plain.length - 1].hasRemaining()) {
        return true;
      }
      seal();
    }
  }

  private void seal() throws SSLException {
    Status status = engine.wrap(plain, sealed.clear()).getStatus();
    sealed.flip();
    if (status != Status.OK) {
      throw new SSLException("cannot write: " + status);
    }
  }

  private void open(ByteBuffer received, ByteBuffer opened) throws IOException {
    Status status = engine.unwrap(received.flip(), opened).getStatus();
    received.compact();
    if (status == Status.OK) {
      return;
    }
    // Only the socket's stream keeps to the timeout.
    int count =
        status == Status.BUFFER_UNDERFLOW
            ? channel
                .socket()
                .getInputStream()
                .read(
                    received.array(),
                    received.arrayOffset() + received.position(),
                    received.remaining())
            : -1;
    if (count <= 0) {
      throw new EOFException("the peer ended the handshake");
    }
    received.position(received.position() + count);
  }
}
