package interisland.simulation;

import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.origin.update.Transaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.xbill.DNS.Type;

/**
 * The names that clients ask for and the edits that they make. A label keeps its kind of record, so
 * transactions are valid in any order. Each carries its number in a TXT record.
 */
final class Workload {
  static final int TTL = 300;

  /** Only this label is asked for with {@code confirm}, which may rightly repeat a request. */
  static final String UNSURE = "unsure";

  private static final List<String> HOSTS =
      List.of("h0", "h1", "h2", "h3", "x.y.deep", "*.wild", "own.wild", "in.cut", UNSURE);
  private static final List<String> ALIASES = List.of("a0", "a1", "a2", "*.any");
  private static final List<String> ASKED =
      List.of(
          "h0",
          "h1",
          "h2",
          "h3",
          "a0",
          "a1",
          "a2",
          "a0",
          "a1",
          "x.y.deep",
          "y.deep",
          "p.wild",
          "q.r.wild",
          "own.wild",
          "s.own.wild",
          "t.any",
          "in.cut",
          "cut",
          "absent",
          "mark");
  private static final String MARK = "mark";
  private static final Name NOWHERE = Name.of("www.nowhere.");

  private final Model model;
  private final RandomGenerator random;
  private final Map<Name, List<Rr>> aliases = new HashMap<>();
  private int bulkNames = 1;

  Workload(Model model, RandomGenerator random) {
    this.model = model;
    this.random = random;
  }

  static Name below(String labels, Name apex) {
    ByteWriter wire = new ByteWriter();
    for (String label : labels.split("\\.", -1)) {
      wire.text(label);
    }
    return Name.fromWire(wire.raw(apex.wire()).toBytes());
  }

  /** The number of the transaction that added these records. */
  static int number(Collection<Rr> added) {
    return added.stream()
        .filter(record -> record.type() == Type.TXT && record.owner().toString().startsWith(MARK))
        .mapToInt(record -> ByteBuffer.wrap(record.data()).getInt(1))
        .findFirst()
        .orElse(-1);
  }

  List<Rr> firstRecords(Name apex, List<Name> apexes, int bulk) {
    List<Rr> records = new ArrayList<>(List.of(new Rr(apex, Type.NS, TTL, NOWHERE.wire())));
    HOSTS.stream()
        .filter(_ -> random.nextInt(4) > 0)
        .forEach(label -> records.add(address(below(label, apex))));
    ALIASES.forEach(
        label ->
            records.add(
                new Rr(
                    below(label, apex), Type.CNAME, TTL, below(pick(ASKED), pick(apexes)).wire())));
    // Whoever asks for the apex is sent these names too.
    for (Name host :
        List.of(below("h0", apex), below("a0", apex), below("p.wild", apexes.getLast()))) {
      records.add(
          new Rr(apex, Type.MX, TTL, new ByteWriter().u8(0).u8(1).raw(host.wire()).toBytes()));
    }
    IntStream.range(0, bulk).forEach(number -> records.add(address(bulkName(number, apex))));
    bulkNames = Math.max(bulkNames, bulk);
    return records;
  }

  /** A name that is no alias, and so is answered from its own zone alone. */
  Name host(Name apex) {
    return below("h" + random.nextInt(4), apex);
  }

  Name anyName() {
    Name apex = pick(model.zones).apex;
    return switch (random.nextInt(40)) {
      case 0 -> NOWHERE;
      case 1 -> below("www", pick(model.emptySuffixes));
      case 2 -> apex;
      case 3, 4 -> below("new" + random.nextInt(1000), apex);
      case 5, 6, 7 -> bulkName(random.nextInt(bulkNames), apex);
      default -> below(pick(ASKED), apex);
    };
  }

  /** A few edits, and so many bulk names rewritten. */
  Transaction transaction(ZoneModel zone, int number, int bulk) {
    List<Rr> deletes = new ArrayList<>();
    List<Rr> adds = new ArrayList<>();
    Set<Name> owners = new HashSet<>();
    Consumer<Rr> replace =
        record -> {
          deletes.addAll(zone.head().at(record.owner()));
          adds.add(record);
        };
    replace.accept(mark(zone, number));
    for (int edits = 1 + random.nextInt(4); edits > 0; edits--) {
      int kind = random.nextInt(12);
      Name owner = below(kind < 8 ? pick(HOSTS) : kind < 11 ? pick(ALIASES) : "cut", zone.apex);
      if (!owners.add(owner)) {
        continue;
      }
      if (random.nextInt(kind == 11 ? 2 : 5) == 0) {
        deletes.addAll(zone.head().at(owner));
      } else if (kind < 8) {
        replace.accept(address(owner));
      } else if (kind < 11) {
        deletes.addAll(aliasesAt(zone, owner));
        adds.add(pick(aliasesAt(zone, owner)));
      } else {
        adds.add(new Rr(owner, Type.NS, TTL, NOWHERE.wire()));
      }
    }
    IntStream.range(0, bulk).forEach(index -> replace.accept(address(bulkName(index, zone.apex))));
    bulkNames = Math.max(bulkNames, bulk);
    if (random.nextInt(25) == 0) {
      adds.add(
          Serials.with(
              zone.firstSoa, zone.head().serial + random.nextInt(1 << 20, Integer.MAX_VALUE)));
    }
    return new Transaction(zone.apex, deletes, adds);
  }

  /** One that is refused: by the gateway alone, or only once the log applies it. */
  static Transaction bad(ZoneModel zone, boolean byItself) {
    Name owner = byItself ? below("*", zone.apex) : zone.apex;
    Rr record = new Rr(owner, byItself ? Type.NS : Type.CNAME, TTL, NOWHERE.wire());
    return new Transaction(zone.apex, List.of(), List.of(record, mark(zone, -1)));
  }

  /** Replaces what the records' owners have of their types. */
  static Transaction replacement(ZoneModel zone, int number, List<Rr> records) {
    List<Rr> adds = new ArrayList<>(records);
    adds.add(mark(zone, number));
    List<Rr> deletes =
        adds.stream()
            .flatMap(
                add -> zone.head().at(add.owner()).stream().filter(old -> old.type() == add.type()))
            .distinct()
            .toList();
    return new Transaction(zone.apex, deletes, adds);
  }

  private static Rr mark(ZoneModel zone, int number) {
    byte[] text = ByteBuffer.allocate(5).put((byte) 4).putInt(number).array();
    return new Rr(below(MARK, zone.apex), Type.TXT, TTL, text);
  }

  /** Every alias that a name may ever have. A transaction deletes all, as it may be overtaken. */
  private List<Rr> aliasesAt(ZoneModel zone, Name owner) {
    return aliases.computeIfAbsent(
        owner,
        _ ->
            Stream.concat(
                    zone.first().at(owner).stream(),
                    Stream.generate(() -> new Rr(owner, Type.CNAME, TTL, anyName().wire()))
                        .limit(5))
                .toList());
  }

  private static Name bulkName(int number, Name apex) {
    return below("b" + number + ".bulk", apex);
  }

  private Rr address(Name owner) {
    return new Rr(owner, Type.A, TTL, ByteBuffer.allocate(4).putInt(random.nextInt()).array());
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
