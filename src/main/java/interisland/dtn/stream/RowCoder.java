package interisland.dtn.stream;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.dtn.link.frame.Ranges;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes or reads the fields of a stored row, so that one list of them serves both ways. Each call
 * takes a field's value, and returns what the field is to hold. A group of fields is stored after
 * its length, and without the zeros at its end. So a field may be added at the end of any group.
 */
sealed interface RowCoder {
  long number(long value);

  void group(Consumer<RowCoder> fields);

  default boolean flag(boolean value) {
    return number(value ? 1 : 0) != 0;
  }

  Ranges ranges(Ranges value);

  /** For what is usually empty. Its items are stored as CBOR. */
  <T> List<T> rare(List<T> items, Class<T> type);

  final class Writer implements RowCoder {
    private static final byte[] NONE = {};

    private final ByteWriter out;

    /** Where the last value that is not zero ends. */
    private int end;

    Writer(ByteWriter out) {
      this.out = out;
    }

    @Override
    public long number(long value) {
      out.varint(value);
      end = value == 0 ? end : out.size();
      return value;
    }

    private void bytes(byte[] value) {
      out.sized(value);
      end = value.length == 0 ? end : out.size();
    }

    @Override
    public void group(Consumer<RowCoder> fields) {
      int start = out.size();
      end = start;
      fields.accept(this);
      int length = end - start;
      int head = ByteWriter.varintBytes(length);
      out.cut(end);
      var _ = out.extend(head);
      System.arraycopy(out.array(), start, out.array(), start + head, length);
      end = ByteWriter.putVarint(out.array(), start, length) + length;
    }

    @Override
    public Ranges ranges(Ranges value) {
      bytes(value.isEmpty() ? NONE : value.toBytes());
      return value;
    }

    @Override
    public <T> List<T> rare(List<T> items, Class<T> type) {
      var _ = number(items.size());
      items.forEach(item -> bytes(Cbor.encode(item)));
      return items;
    }
  }

  record Reader(ByteReader in) implements RowCoder {
    @Override
    public long number(long value) {
      return in.remaining() == 0 ? 0 : in.varint();
    }

    private byte[] bytes() {
      return in.remaining() == 0 ? new byte[0] : in.sized();
    }

    @Override
    public void group(Consumer<RowCoder> fields) {
      fields.accept(new Reader(new ByteReader(bytes())));
    }

    @Override
    public Ranges ranges(Ranges value) {
      return Ranges.read(bytes());
    }

    @Override
    public <T> List<T> rare(List<T> items, Class<T> type) {
      List<T> read = new ArrayList<>();
      for (long left = number(0); left > 0; left--) {
        read.add(Cbor.decode(bytes(), type));
      }
      return read;
    }
  }
}
