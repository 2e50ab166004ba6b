package interisland.serve.http;

import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/** A reply's body, in pieces that are never copied. The handler's thread owns it. */
final class ReplyBytes extends OutputStream {
  /** The JDK copies each write to a direct buffer, which it then keeps. */
  static final int PIECE_BYTES = 64 << 10;

  /** This much is part of what any call is taken to hold. */
  static final int FREE_BYTES = 4 << 10;

  private static final int FIRST_BYTES = 512;

  private final List<ByteBuffer> pieces = new ArrayList<>();
  private final IntConsumer charge;
  private long size;

  /** The consumer hears of each piece before it is made, and may refuse it. */
  ReplyBytes(IntConsumer charge) {
    this.charge = charge;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    for (int done = 0; done < length; ) {
      if (pieces.isEmpty() || !pieces.getLast().hasRemaining()) {
        // One more byte, for the newline that follows.
        int wanted = Math.clamp(Math.max(size / 4, length - done + 1L), FIRST_BYTES, PIECE_BYTES);
        if (size + wanted > FREE_BYTES) {
          charge.accept(wanted);
        }
        pieces.add(ByteBuffer.allocate(wanted));
      }
      int some = Math.min(length - done, pieces.getLast().remaining());
      pieces.getLast().put(bytes, offset + done, some);
      done += some;
      size += some;
    }
  }

  long size() {
    return size;
  }

  /** The pieces, to be read. There is at least one. */
  List<ByteBuffer> finish() {
    return pieces.isEmpty()
        ? List.of(ByteBuffer.allocate(0))
        : pieces.stream().map(ByteBuffer::flip).toList();
  }
}
