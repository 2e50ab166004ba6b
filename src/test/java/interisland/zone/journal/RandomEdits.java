package interisland.zone.journal;

import interisland.base.codec.ByteWriter;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Zone;
import interisland.zone.ZoneEditor;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.xbill.DNS.Type;

/** Makes exact transactions of many record types, and keeps a plain model of their result. */
final class RandomEdits {
  static final Name APEX = Name.of("earth.");
  private static final int[] TYPES = {
    Type.A, Type.A, Type.AAAA, Type.MX, Type.SRV, Type.PTR, Type.TXT, 731
  };

  final NavigableSet<Rr> records = new TreeSet<>();
  Rr soa;
  private final Random random;

  RandomEdits(long seed, int serial) {
    random = new Random(seed);
    byte[] data =
        new ByteWriter()
            .raw(APEX.wire())
            .raw(APEX.wire())
            .u32(serial)
            .u32(1)
            .u32(2)
            .u32(3)
            .u32(4)
            .toBytes();
    soa = new Rr(APEX, Type.SOA, 60, data);
    records.add(new Rr(APEX, Type.NS, 60, Name.of("ns.elsewhere.").wire()));
  }

  Zone build(ZoneEditor zones) {
    ZoneEditor.Builder builder = zones.newBuilder(APEX);
    builder.add(soa);
    records.forEach(builder::add);
    return builder.finish();
  }

  Delta next(int size, int serialStep) {
    List<Rr> held = records.stream().filter(record -> record.type() != Type.NS).toList();
    Set<Rr> deletes = new LinkedHashSet<>();
    for (int i = random.nextInt(size + 1); i > 0 && !held.isEmpty(); i--) {
      deletes.add(held.get(random.nextInt(held.size())));
    }
    records.removeAll(deletes);
    List<Rr> adds =
        Stream.generate(this::record).limit(random.nextInt(size + 2)).filter(records::add).toList();
    soa = Serials.with(soa, Serials.of(soa) + serialStep);
    return new Delta(soa, List.copyOf(deletes), adds);
  }

  private Name name() {
    StringBuilder text = new StringBuilder();
    for (int labels = random.nextInt(4); labels > 0; labels--) {
      text.append("n").append(random.nextInt(5)).append('.');
    }
    return Name.of(text + "earth.");
  }

  private Rr record() {
    int type = TYPES[random.nextInt(TYPES.length)];
    byte[] target = (random.nextInt(5) == 0 ? Name.of("far.away.") : name()).wire();
    ByteWriter data =
        switch (type) {
          case Type.A -> new ByteWriter().raw(bytes(4));
          case Type.AAAA -> new ByteWriter().raw(bytes(16));
          case Type.MX -> new ByteWriter().raw(bytes(2)).raw(target);
          case Type.SRV -> new ByteWriter().raw(bytes(6)).raw(target);
          case Type.PTR -> new ByteWriter().raw(target);
          case Type.TXT -> new ByteWriter().sized(bytes(random.nextInt(100)));
          default -> new ByteWriter().raw(bytes(random.nextInt(4)));
        };
    Name owner = name();
    return new Rr(owner, type, 60 * (1 + (owner.tag() + type) % 3), data.toBytes());
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    for (int i = 0; i < length; i++) {
      bytes[i] = (byte) (random.nextBoolean() ? 0 : random.nextInt());
    }
    return bytes;
  }
}
