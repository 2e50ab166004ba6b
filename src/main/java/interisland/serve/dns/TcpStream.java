package interisland.serve.dns;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.nio.channels.SocketChannel;

/**
 * A connection's bytes as they are on its socket. {@link TlsStream} encrypts them. Nothing blocks,
 * and only the connection's worker may call.
 */
sealed class TcpStream implements ByteChannel permits TlsStream {
  final SocketChannel channel;

  TcpStream(SocketChannel channel) {
    this.channel = channel;
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    return channel.read(into);
  }

  @Override
  public int write(ByteBuffer from) throws IOException {
    return channel.write(from);
  }

  /** Whether a read would give something though the socket has nothing new. */
  boolean hasUnread() {
    return false;
  }

  /** Sends what the stream itself still holds. False if the socket is too full for that. */
  boolean flush() throws IOException {
    return true;
  }

  int heldBytes() {
    return 0;
  }

  @Override
  public boolean isOpen() {
    return channel.isOpen();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
