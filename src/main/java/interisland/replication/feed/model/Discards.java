package interisland.replication.feed.model;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.codec.Sha256;
import interisland.base.health.Refusal;
import interisland.base.store.Page;
import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.replication.feed.wire.FeedTable;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.xbill.DNS.Type;

/**
 * The replicas that this island has given up, though they may have had the only copy of some
 * updates. None is served, and each stays until an operator removes it. The state loop owns it.
 */
public record Discards(StateContext replica) {
  /** The type of a record with no data, which says that a partial replica denied its owner. */
  public static final int ABSENT = Type.ANY;

  private static final int PART_BYTES = 256 << 10;
  private static final int ID_BYTES = 8;

  /**
   * One replica as it was.
   *
   * @param id made from its contents, so that a version is kept only once
   * @param parts how many {@linkplain #part parts} its records take
   */
  public record Discard(
      String id,
      String origin,
      Name zone,
      long serial,
      long names,
      boolean whole,
      long keptAt,
      int parts) {}

  /**
   * Keeps a replica that has an SOA, and returns its ID. It reads every name. Only in a command.
   */
  public String keep(Zone zone) {
    return keep(zone, "");
  }

  /** As {@link #keep(Zone)}, but the copy is shared only with those that have the same purpose. */
  public String keep(Zone zone, String purpose) {
    String id = idOf(zone, purpose);
    if (replica.store().get(key(id)) != null) {
      return id;
    }
    int parts = encode(zone, (part, index) -> replica.store().put(partKey(id, index), part));
    long serial = Integer.toUnsignedLong(Serials.of(requireNonNull(zone.soa())));
    Discard discard =
        new Discard(
            id,
            zone.info().origin(),
            zone.apex(),
            serial,
            zone.size(),
            zone.whole(),
            replica.time(),
            parts);
    replica.store().put(key(id), Cbor.encode(discard));
    return id;
  }

  /** The oldest come first. */
  public List<Discard> all() {
    List<Discard> all = new ArrayList<>();
    Page.walk(
        replica.store(),
        FeedTable.DISCARDS.key().toBytes(),
        row -> all.add(Cbor.decode(row.value(), Discard.class)));
    all.sort(Comparator.comparingLong(Discard::keptAt).thenComparing(Discard::zone));
    return all;
  }

  public Discard require(String id) {
    byte[] row = replica.store().get(key(id));
    if (row == null) {
      throw missing();
    }
    return Cbor.decode(row, Discard.class);
  }

  /** Some of the records. The first of all is the SOA. Any thread may call. */
  public List<Rr> part(String id, int index) {
    byte[] part = replica.store().get(partKey(id, index));
    if (part == null) {
      throw missing();
    }
    List<Rr> records = new ArrayList<>();
    for (ByteReader in = new ByteReader(part); in.remaining() > 0; ) {
      records.add(Rr.read(in));
    }
    return records;
  }

  /** Returns whether there was such a replica. Only while a command is applied. */
  public boolean remove(String id) {
    if (replica.store().get(key(id)) == null) {
      return false;
    }
    IntStream.range(0, require(id).parts())
        .forEach(index -> replica.store().delete(partKey(id, index)));
    replica.store().delete(key(id));
    return true;
  }

  private static Refusal missing() {
    return new Refusal(
        Refusal.Reason.NOT_FOUND,
        "no discarded replica has that ID; see `interisland discarded list`");
  }

  private static String idOf(Zone zone, String purpose) {
    MessageDigest hash = Sha256.newDigest();
    hash.update(purpose.getBytes(StandardCharsets.UTF_8));
    hash.update(new ByteWriter().text(zone.info().origin()).sized(zone.head().digest()).toBytes());
    if (!zone.whole()) {
      var _ = encode(zone, (part, _) -> hash.update(part));
    }
    return HexFormat.of().formatHex(hash.digest(), 0, ID_BYTES);
  }

  /** Gives each part with its index, and returns how many there were. */
  private static int encode(Zone zone, ObjIntConsumer<byte[]> parts) {
    int count = 0;
    ByteWriter out = new ByteWriter();
    requireNonNull(zone.soa()).write(out);
    for (Name name : zone.names()) {
      if (out.size() >= PART_BYTES) {
        parts.accept(out.toBytes(), count++);
        out.clear();
      }
      (zone.whole() ? zone.at(name) : fetched(zone, name)).forEach(record -> record.write(out));
    }
    parts.accept(out.toBytes(), count);
    return count + 1;
  }

  private static List<Rr> fetched(Zone zone, Name name) {
    Verdict verdict = requireNonNull(zone.verdict(name));
    return verdict.kind() == Verdict.Kind.ABSENT
        ? List.of(new Rr(name, ABSENT, 0, new byte[0]))
        : Stream.concat(verdict.records().stream(), verdict.glue().stream())
            .filter(
                each ->
                    each.type() != Type.SOA
                        && each.type() != Verdict.KNOWN_TYPES
                        && !Verdict.isNote(each.type()))
            .toList();
  }

  private static byte[] key(String id) {
    return FeedTable.DISCARDS.key().text(id).toBytes();
  }

  private static byte[] partKey(String id, int index) {
    return FeedTable.DISCARDED_RECORDS.key().text(id).u32(index).toBytes();
  }
}
