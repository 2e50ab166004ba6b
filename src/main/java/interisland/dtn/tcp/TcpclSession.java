package interisland.dtn.tcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.codec.ByteWriter;
import interisland.base.heap.HeapBudget;
import interisland.dtn.link.wire.Overhead;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** TCPCL version 4 (RFC 9174). It offers TLS only if the config has a certificate for that. */
final class TcpclSession extends Session {
  /** "dtn!". */
  private static final int MAGIC = 0x64746e21;

  private static final int VERSION = 4;

  private static final int XFER_SEGMENT = 1;
  private static final int XFER_ACK = 2;
  private static final int XFER_REFUSE = 3;
  private static final int KEEP_ALIVE = 4;
  private static final int SESS_TERM = 5;
  private static final int MSG_REJECT = 6;
  private static final int SESS_INIT = 7;

  private static final int CAN_TLS = 1;
  private static final int SEGMENT_END = 1;
  private static final int SEGMENT_START = 2;
  private static final int TERM_REPLY = 1;
  private static final int ITEM_CRITICAL = 1;
  private static final int ITEM_TRANSFER_LENGTH = 1;

  private static final int TERM_IDLE = 1;
  private static final int TERM_VERSION_MISMATCH = 2;
  private static final int TERM_CONTACT_FAILURE = 4;
  private static final int REFUSE_NO_RESOURCES = 2;
  private static final int REFUSE_NOT_ACCEPTABLE = 4;
  private static final int REFUSE_EXTENSION_FAILURE = 5;
  private static final int REJECT_UNKNOWN = 1;
  private static final int REJECT_UNEXPECTED = 3;

  /**
   * The largest segment that is sent. Each is acknowledged, so that even a link of 2.4 kbit/s is
   * seen to move.
   */
  private static final int SEGMENT_BYTES = 4096;

  private static final int LEAST_SEGMENT_BYTES = 64;

  /** A peer must take a bundle of one packet. */
  private static final int LEAST_BUNDLE_BYTES = 1500;

  private static final int MAX_ITEMS_BYTES = 65_536;

  /** Enough of a node's ID to tell it from any neighbour's. */
  private static final int KEPT_ID_LENGTH = 64;

  /**
   * What a list of extension items asks for.
   *
   * @param lengths the lengths that it states for a transfer
   */
  private record Items(
      boolean anyCritical, boolean unknownCritical, LongSummaryStatistics lengths) {
    boolean allowLength(long bytes) {
      return lengths.getCount() == 0 || (lengths.getMin() == bytes && lengths.getMax() == bytes);
    }
  }

  /** The bundle that is arriving. */
  private record Transfer(long number, Items items, ByteWriter bytes) {
    /** The reason to refuse it, now that a segment has been added. */
    OptionalInt fault(boolean ended) {
      if (items.unknownCritical) {
        return OptionalInt.of(REFUSE_EXTENSION_FAILURE);
      } else if (bytes.size() > MAX_BUNDLE_BYTES) {
        return OptionalInt.of(REFUSE_NO_RESOURCES);
      }
      return ended && !items.allowLength(bytes.size())
          ? OptionalInt.of(REFUSE_NOT_ACCEPTABLE)
          : OptionalInt.empty();
    }
  }

  private final long ownNode;
  private final boolean dialled;
  private final @Nullable LinkTls tls;

  // The handshake sets these before another thread can see the session.
  private String peerId = "";
  private List<String> certified = List.of();
  private long keepaliveSeconds;
  private int segmentBytes;
  private int largestBundle;

  private @Nullable Transfer arriving;

  TcpclSession(
      Socket socket,
      String address,
      HeapBudget.Pool pool,
      long ownNode,
      boolean dialled,
      @Nullable LinkTls tls) {
    super(socket, address, pool);
    this.tls = tls;
    this.ownNode = ownNode;
    this.dialled = dialled;
  }

  /** The end that has dialled speaks first, in both steps. */
  @Override
  DataInputStream begin(DataInputStream in) throws IOException {
    ByteWriter header = new ByteWriter().u32(MAGIC).u8(VERSION).u8(tls == null ? 0 : CAN_TLS);
    if (dialled) {
      writeNow(header);
    }
    if (in.readInt() != MAGIC) {
      throw new ProtocolException("it does not speak TCPCL");
    }
    int version = in.readUnsignedByte();
    boolean canTls = (in.readUnsignedByte() & CAN_TLS) != 0;
    if (!dialled) {
      writeNow(header);
    }
    if (version != VERSION) {
      throw refusal(TERM_VERSION_MISMATCH, "it speaks version " + version + " of TCPCL, and not 4");
    }
    try {
      return negotiate(in, canTls);
    } catch (SocketException | SSLException | EOFException e) {
      // A peer that refuses may close before we have read why.
      if (!canTls) {
        throw e;
      }
      String hint = tls == null ? "it may require TLS" : "TLS failed; check both certificates";
      throw new IOException(hint + " (" + e + ")", e);
    }
  }

  private DataInputStream negotiate(DataInputStream plain, boolean canTls) throws IOException {
    DataInputStream in = plain;
    SSLSocket over = null;
    if (tls != null && canTls) {
      charge(LinkTls.HEAP_BYTES);
      over = tls.shakeHands(socket, dialled);
      secure = over;
      in = new DataInputStream(new BufferedInputStream(over.getInputStream()));
    } else if (tls != null && tls.required()) {
      throw refusal(TERM_CONTACT_FAILURE, LinkTls.NONE_OFFERED);
    }
    if (dialled) {
      writeNow(init());
    }
    String claim = readInit(in);
    peerId = claim.substring(0, Math.min(claim.length(), KEPT_ID_LENGTH));
    if (over != null) {
      Optional<List<String>> nodes = PeerCertificate.nodes(over, claim);
      if (nodes.isEmpty()) {
        throw refusal(TERM_CONTACT_FAILURE, "its certificate is for another node or address");
      }
      certified = nodes.get();
    }
    if (!dialled) {
      writeNow(init());
    }
    socket.setSoTimeout((int) (2000 * keepaliveSeconds));
    return in;
  }

  private ByteWriter init() {
    byte[] id = nodeId(ownNode).getBytes(UTF_8);
    return new ByteWriter()
        .u8(SESS_INIT)
        .u16((int) KEEPALIVE.toSeconds())
        .u64(MAX_BUNDLE_BYTES)
        .u64(MAX_BUNDLE_BYTES)
        .u16(id.length)
        .raw(id)
        .u32(0);
  }

  /** Gives the node ID that the peer claims. */
  private String readInit(DataInputStream in) throws IOException {
    int type = in.readUnsignedByte();
    if (type == SESS_TERM) {
      int reason = in.readUnsignedShort() & 0xff;
      writeNow(new ByteWriter().u8(SESS_TERM).u8(TERM_REPLY).u8(reason));
      throw new ProtocolException(
          "it refuses the session for reason " + reason + ", and may require TLS");
    } else if (type != SESS_INIT) {
      throw refusal(TERM_CONTACT_FAILURE, "it begins with a message of type " + type);
    }
    keepaliveSeconds = Math.min(KEEPALIVE.toSeconds(), in.readUnsignedShort());
    segmentBytes = atMost(SEGMENT_BYTES, in.readLong());
    largestBundle = atMost(MAX_BUNDLE_BYTES, in.readLong());
    byte[] id = bytes(in, in.readUnsignedShort(), MAX_ITEMS_BYTES);
    if (items(in).anyCritical) {
      throw refusal(TERM_CONTACT_FAILURE, "it requires an extension of TCPCL");
    } else if (segmentBytes < LEAST_SEGMENT_BYTES || largestBundle < LEAST_BUNDLE_BYTES) {
      throw refusal(TERM_CONTACT_FAILURE, "its largest segment or bundle is too small");
    }
    return new String(id, UTF_8).toLowerCase(Locale.ROOT);
  }

  @Override
  void read(DataInputStream in, Consumer<byte[]> bundles) throws IOException {
    try {
      readMessages(in, bundles);
    } catch (SocketTimeoutException e) {
      control(new ByteWriter().u8(SESS_TERM).u8(0).u8(TERM_IDLE));
      throw e;
    } finally {
      arriving = null; // a session that has ended may wait long for the link loop
    }
  }

  private void readMessages(DataInputStream in, Consumer<byte[]> bundles) throws IOException {
    boolean ending = false;
    while (!ending || arriving != null) {
      charge(0);
      int type = in.readUnsignedByte();
      switch (type) {
        case XFER_SEGMENT -> readSegment(in, bundles);
        case XFER_ACK -> readAck(in);
        case XFER_REFUSE -> {
          in.skipNBytes(1); // whatever the reason, the packets go again unless they are reported
          outbox.abandon(in.readLong());
        }
        case KEEP_ALIVE -> {}
        case SESS_TERM -> {
          ending = true;
          int reason = in.readUnsignedShort() & 0xff;
          control(new ByteWriter().u8(SESS_TERM).u8(TERM_REPLY).u8(reason));
        }
        case MSG_REJECT ->
            throw new ProtocolException(
                "it rejects messages of type " + (in.readUnsignedShort() & 0xff));
        default -> {
          int reason = type == SESS_INIT ? REJECT_UNEXPECTED : REJECT_UNKNOWN;
          control(new ByteWriter().u8(MSG_REJECT).u8(reason).u8(type));
          throw new ProtocolException("it sends a message of type " + type);
        }
      }
    }
  }

  private void readSegment(DataInputStream in, Consumer<byte[]> bundles) throws IOException {
    int flags = in.readUnsignedByte();
    long number = in.readLong();
    if ((flags & SEGMENT_START) != 0) {
      arriving = new Transfer(number, items(in), new ByteWriter());
    }
    Transfer transfer = arriving;
    byte[] data = bytes(in, in.readLong(), MAX_BUNDLE_BYTES);
    boolean ended = (flags & SEGMENT_END) != 0;
    outbox.moved(); // the peer's acknowledgements may be queued behind its own bundles
    arriving = null;
    if (transfer == null || transfer.number != number) {
      refuse(number, REFUSE_NOT_ACCEPTABLE);
      return;
    }
    int received = transfer.bytes.raw(data).size();
    OptionalInt fault = transfer.fault(ended);
    if (fault.isPresent()) {
      refuse(number, fault.getAsInt());
      return;
    }
    if (ended) {
      bundles.accept(transfer.bytes.toBytes());
    } else {
      arriving = transfer;
    }
    control(new ByteWriter().u8(XFER_ACK).u8(flags).u64(number).u64(received));
  }

  private void readAck(DataInputStream in) throws IOException {
    int flags = in.readUnsignedByte();
    long number = in.readLong();
    // Some agents do not repeat the flags, so the length also shows the end.
    outbox.acknowledged(number, in.readLong());
    if ((flags & SEGMENT_END) != 0) {
      outbox.finish(number);
    }
  }

  private Items items(DataInputStream from) throws IOException {
    byte[] all = bytes(from, Integer.toUnsignedLong(from.readInt()), MAX_ITEMS_BYTES);
    var in = new DataInputStream(new ByteArrayInputStream(all));
    boolean anyCritical = false;
    boolean unknownCritical = false;
    var lengths = new LongSummaryStatistics();
    while (in.available() > 0) {
      boolean critical = (in.readUnsignedByte() & ITEM_CRITICAL) != 0;
      int type = in.readUnsignedShort();
      int size = in.readUnsignedShort();
      anyCritical |= critical;
      if (type == ITEM_TRANSFER_LENGTH && size == Long.BYTES) {
        lengths.accept(in.readLong());
      } else {
        unknownCritical |= critical;
        in.skipNBytes(size);
      }
    }
    return new Items(anyCritical, unknownCritical, lengths);
  }

  @Override
  int arrivingBytes() {
    return arriving == null ? 0 : arriving.bytes.size();
  }

  @Override
  List<byte[]> messages(long transfer, byte[] bundle) {
    List<byte[]> segments = new ArrayList<>();
    for (int at = 0; at < bundle.length; at += segmentBytes) {
      int end = Math.min(bundle.length, at + segmentBytes);
      int flags = (at == 0 ? SEGMENT_START : 0) | (end == bundle.length ? SEGMENT_END : 0);
      ByteWriter out = new ByteWriter().u8(XFER_SEGMENT).u8(flags).u64(transfer);
      if (at == 0) {
        out.u32(0); // no extension items
      }
      segments.add(out.u64(end - at).raw(Arrays.copyOfRange(bundle, at, end)).toBytes());
    }
    return segments;
  }

  /** A transfer is finished only when the peer says so. */
  @Override
  void written(long transfer) {}

  @Override
  boolean isTwoWay() {
    return true;
  }

  @Override
  byte[] keepalive() {
    return keepaliveSeconds == 0 ? new byte[0] : new byte[] {KEEP_ALIVE};
  }

  @Override
  Duration keepalivePause() {
    return keepaliveSeconds == 0 ? KEEPALIVE : Duration.ofSeconds(keepaliveSeconds);
  }

  @Override
  Overhead overhead() {
    return Overhead.TCPCL;
  }

  @Override
  int largestBundle() {
    return largestBundle;
  }

  @Override
  boolean claimsToBe(long node) {
    return peerId.equals(nodeId(node));
  }

  @Override
  boolean isCertifiedAsOtherThan(long node) {
    return !certified.isEmpty() && !certified.contains(nodeId(node));
  }

  private static int atMost(int limit, long unsigned) {
    return Long.compareUnsigned(unsigned, limit) < 0 ? (int) unsigned : limit;
  }

  private static String nodeId(long node) {
    return "ipn:" + node + ".0";
  }

  private void refuse(long transfer, int reason) throws IOException {
    control(new ByteWriter().u8(XFER_REFUSE).u8(reason).u64(transfer));
  }

  /** Tells the peer that the session will not begin. */
  private ProtocolException refusal(int reason, String cause) throws IOException {
    writeNow(new ByteWriter().u8(SESS_TERM).u8(0).u8(reason));
    return new ProtocolException(cause);
  }

  private void control(ByteWriter message) throws IOException {
    outbox.control(message.toBytes());
  }

  /** Only the handshake may, as the writer has yet to start. */
  private void writeNow(ByteWriter message) throws IOException {
    out().write(message.toBytes());
  }
}
