package interisland.dtn.bundle;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An endpoint ID. It keeps its encoding, because a forwarded primary block may not change.
 * Immutable.
 */
public final class Endpoint {
  private static final int DTN = 1;
  private static final int IPN = 2;

  /** A stranger's text may fill a datagram. */
  private static final int SHOWN_CHARACTERS = 200;

  /** {@code dtn:none}. */
  public static final Endpoint NONE = read(new ByteReader(new byte[] {(byte) 0x82, DTN, 0}));

  private final byte[] encoded;
  private final long node;
  private final long service;
  private final @Nullable String dtnPart;

  private Endpoint(ByteWriter encoded, long node, long service, @Nullable String dtnPart) {
    this.encoded = encoded.toBytes();
    this.node = node;
    this.service = service;
    this.dtnPart = dtnPart;
  }

  /** {@code ipn:NODE.SERVICE}. */
  public static Endpoint ipn(long node, long service) {
    return new Endpoint(encodeIpn(node, service), node, service, null);
  }

  /** The node number, with any allocator in its upper half; 0 in the dtn scheme. */
  public long node() {
    return node;
  }

  public long service() {
    return service;
  }

  /** What its encoding and its text take of the heap. */
  int heldBytes() {
    return encoded.length + (dtnPart == null ? 0 : Character.BYTES * dtnPart.length());
  }

  static Endpoint read(ByteReader in) {
    Items.expectPair(in);
    long scheme = Items.number(in);
    int head = in.u8();
    if (scheme == DTN) {
      return readDtn(in, head);
    }
    long items = Items.value(in, head, Items.ARRAY);
    if (scheme != IPN || (items != 2 && items != 3)) {
      throw new MalformedException("an endpoint is in neither the dtn nor the ipn scheme");
    }
    long first = Items.number(in);
    long second = Items.number(in);
    if (items == 2) {
      return ipn(first, second);
    }
    long service = Items.number(in);
    if ((first | second) >>> 32 != 0) {
      throw new MalformedException("an allocator or node number is over 32 bits");
    }
    return new Endpoint(encodeIpn(first, second, service), first << 32 | second, service, null);
  }

  void write(ByteWriter out) {
    out.raw(encoded);
  }

  private static Endpoint readDtn(ByteReader in, int head) {
    ByteWriter out = begin(DTN);
    if (head == 0) {
      return new Endpoint(out.u8(0), 0, 0, "none");
    }
    byte[] text = Items.content(in, Items.value(in, head, Items.TEXT));
    Items.write(out, Items.TEXT, text.length).raw(text);
    return new Endpoint(out, 0, 0, new String(text, UTF_8));
  }

  private static ByteWriter encodeIpn(long... numbers) {
    ByteWriter out = Items.write(begin(IPN), Items.ARRAY, numbers.length);
    Items.writeNumbers(out, numbers);
    return out;
  }

  private static ByteWriter begin(int scheme) {
    return Items.write(new ByteWriter(), Items.ARRAY, 2).u8(scheme);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Endpoint that
        && node == that.node
        && service == that.service
        && Objects.equals(dtnPart, that.dtnPart);
  }

  @Override
  public int hashCode() {
    return Objects.hash(node, service, dtnPart);
  }

  @Override
  public String toString() {
    return dtnPart != null
        ? "dtn:" + dtnPart.substring(0, Math.min(dtnPart.length(), SHOWN_CHARACTERS))
        : "ipn:" + Long.toUnsignedString(node) + "." + Long.toUnsignedString(service);
  }
}
