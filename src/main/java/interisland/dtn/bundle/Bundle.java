package interisland.dtn.bundle;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** A Bundle Protocol version 7 bundle (RFC 9171). Nobody changes its arrays. */
public record Bundle(Primary primary, List<Block> extensions, Block payloadBlock) {
  /** The most that {@link #of} adds to a payload under 64 KiB, with node numbers of 32 bits. */
  public static final int MAX_OVERHEAD_BYTES = 67;

  private static final int MAX_EXTENSIONS = 32;
  private static final int EXPEDITED = 2;

  /**
   * The smallest bundle: no extensions, no reports, and no CRC of the payload, which must check
   * itself.
   *
   * @param unixMs its creation time
   */
  public static Bundle of(
      Endpoint source,
      Endpoint destination,
      long unixMs,
      long sequence,
      long lifetimeMs,
      byte[] payload) {
    // Time 0 would say that we have no clock, which needs an age block.
    long created = Math.max(1, unixMs - Primary.DTN_EPOCH_MS);
    return new Bundle(
        new Primary(
            0, Crc.CRC16, destination, source, Endpoint.NONE, created, sequence, lifetimeMs, 0, 0),
        List.of(),
        new Block(Block.PAYLOAD, 1, 0, Crc.NONE, payload));
  }

  /** This bundle with ION's block for the highest class of service, which other agents pass on. */
  public Bundle expedited() {
    ByteWriter data = Items.write(new ByteWriter(), Items.ARRAY, 4);
    Items.writeNumbers(data, 0, EXPEDITED, 0, 0); // flags, class, ordinal, label
    List<Block> blocks = new ArrayList<>(extensions);
    blocks.add(
        new Block(
            Block.CLASS_OF_SERVICE,
            extensions.stream().mapToLong(Block::number).max().orElse(1) + 1,
            Block.IN_EVERY_FRAGMENT,
            Crc.NONE,
            data.toBytes()));
    return new Bundle(primary, List.copyOf(blocks), payloadBlock);
  }

  public Endpoint source() {
    return primary.source();
  }

  public Endpoint destination() {
    return primary.destination();
  }

  public byte[] payload() {
    return payloadBlock.data();
  }

  public byte[] encode() {
    var out = new ByteWriter().u8(Items.OPEN).raw(primary.encode());
    extensions.forEach(block -> out.raw(block.encode()));
    return out.raw(payloadBlock.encode()).u8(Items.CLOSE).toBytes();
  }

  /**
   * Reads one datagram, or throws {@link MalformedException}. Unknown blocks are kept, dropped or
   * fatal as their flags ask. Block numbers are not checked, as ION repeats them in fragments.
   */
  public static Bundle decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    if (in.u8() != Items.OPEN) {
      throw new MalformedException("not a version 7 bundle");
    }
    Primary primary = Primary.read(in, bytes);
    List<Block> extensions = new ArrayList<>();
    Block block = Block.read(in, bytes);
    for (; block.type() != Block.PAYLOAD; block = Block.read(in, bytes)) {
      if (!block.isKnown() && block.has(Block.DELETE_BUNDLE_IF_UNKNOWN)) {
        throw new MalformedException("a block of unknown type " + block.type() + " is required");
      } else if (extensions.size() == MAX_EXTENSIONS) {
        throw new MalformedException("more than " + MAX_EXTENSIONS + " extension blocks");
      } else if (block.isKnown() || !block.has(Block.DROP_IF_UNKNOWN)) {
        extensions.add(block);
      }
    }
    if (in.u8() != Items.CLOSE || !isPadding(in)) {
      throw new MalformedException("the bundle does not end after its payload");
    }
    var bundle = new Bundle(primary, List.copyOf(extensions), block);
    bundle.validate();
    return bundle;
  }

  /** Whether a datagram is meant as a bundle, and is not a keepalive or a stray. */
  public static boolean begins(byte[] datagram) {
    return datagram.length > 0 && Byte.toUnsignedInt(datagram[0]) == Items.OPEN;
  }

  /**
   * Whether the bundle's lifetime is over at this time. Its age block tells, if its source has no
   * clock.
   */
  public boolean isExpired(long unixMs) {
    long now = unixMs - Primary.DTN_EPOCH_MS;
    long created = primary.creationTime();
    long ageMs =
        created == 0 ? statedAgeMs().orElse(0L) : created > 0 && created < now ? now - created : 0;
    return Long.compareUnsigned(ageMs, primary.lifetimeMs()) > 0;
  }

  private static boolean isPadding(ByteReader in) {
    while (in.remaining() > 0) {
      if (in.u8() != 0) {
        return false;
      }
    }
    return true;
  }

  /** Fragments with at most this much payload each; itself if it fits or may not be split. */
  public List<Bundle> split(int maxPayloadBytes) {
    byte[] payload = payload();
    if (payload.length <= maxPayloadBytes || (primary.flags() & Primary.DO_NOT_FRAGMENT) != 0) {
      return List.of(this);
    }
    long total = primary.isFragment() ? primary.totalLength() : payload.length;
    List<Block> repeated =
        extensions.stream().filter(block -> block.has(Block.IN_EVERY_FRAGMENT)).toList();
    List<Bundle> fragments = new ArrayList<>();
    for (int at = 0; at < payload.length; at += maxPayloadBytes) {
      byte[] piece =
          Arrays.copyOfRange(payload, at, Math.min(payload.length, at + maxPayloadBytes));
      fragments.add(
          new Bundle(
              primary.fragment(primary.fragmentOffset() + at, total),
              at == 0 ? extensions : repeated,
              payloadBlock.withData(piece)));
    }
    return fragments;
  }

  private Optional<Block> extension(long type) {
    return extensions.stream().filter(block -> block.type() == type).findFirst();
  }

  private void validate() {
    if (primary.crc() == Crc.NONE && extension(Block.INTEGRITY).isEmpty()) {
      throw new MalformedException("nothing protects the primary block");
    }
    extension(Block.HOP_COUNT).ifPresent(Bundle::checkHops);
    long offset = primary.fragmentOffset();
    if (primary.creationTime() == 0 && offset == 0 && statedAgeMs().isEmpty()) {
      throw new MalformedException("it has neither a creation time nor an age");
    }
    long total = primary.totalLength();
    if (primary.isFragment() && (offset < 0 || total < 0 || offset > total - payload().length)) {
      throw new MalformedException("a fragment lies outside its payload");
    }
  }

  private Optional<Long> statedAgeMs() {
    return extension(Block.AGE).map(block -> Items.number(new ByteReader(block.data())));
  }

  private static void checkHops(Block block) {
    ByteReader in = new ByteReader(block.data());
    Items.expectPair(in);
    long limit = Items.number(in);
    if (Long.compareUnsigned(Items.number(in), limit) > 0) {
      throw new MalformedException("it has passed its limit of " + limit + " hops");
    }
  }
}
