package interisland.origin.update;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Admission;
import interisland.zone.Zone;
import interisland.zone.ZoneRules;
import interisland.zone.journal.Draft;
import interisland.zone.journal.Pieces;
import interisland.zone.journal.Weigher;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** An RFC 2136 request. The numbers in its comments are that RFC's sections. */
record DynamicUpdate(Name zone, List<Item> prerequisites, List<Item> updates) {
  /** A request cannot be cut into pieces, so it may touch little more than one largest name. */
  static final long MAX_WEIGHT = ZoneRules.MAX_OWNER_BYTES + (4 << 20);

  /** A record of a request, whose class says what is meant by it. */
  record Item(int dclass, Rr record) {
    boolean isBare() {
      return record.ttl() == 0 && record.data().length == 0;
    }
  }

  /** The rcode for the zone section (3.1). */
  static int checkZoneSection(Message message) {
    List<org.xbill.DNS.Record> zones = message.getSection(Section.ZONE);
    if (zones.size() != 1 || zones.getFirst().getType() != Type.SOA) {
      return Rcode.FORMERR;
    }
    return zones.getFirst().getDClass() == DClass.IN ? Rcode.NOERROR : Rcode.NOTAUTH;
  }

  static DynamicUpdate of(Message message) {
    return new DynamicUpdate(
        Name.of(message.getQuestion().getName()),
        items(message.getSection(Section.PREREQ)),
        items(message.getSection(Section.UPDATE)));
  }

  /** As {@link Transaction#admitted}. It also refuses an edit that the editor may not make. */
  DynamicUpdate admitted(Editor editor) {
    for (Item item : updates) {
      editor.require(item.record().owner(), item.record().type());
      if (item.dclass() == DClass.IN && prescan(item) == Rcode.NOERROR) {
        Admission.check(zone, item.record());
      }
    }
    return this;
  }

  static DynamicUpdate read(ByteReader in) {
    return new DynamicUpdate(Name.fromWire(in.sized()), readItems(in), readItems(in));
  }

  void write(ByteWriter out) {
    out.sized(zone.wire());
    for (List<Item> items : List.of(prerequisites, updates)) {
      out.varint(items.size());
      items.forEach(item -> item.record().write(out.u16(item.dclass())));
    }
  }

  /**
   * The update's {@link Weigher weight}, less its own size. Each test, or deletion of a set, is a
   * search.
   */
  long weight(@Nullable Zone recent) {
    List<Rr> records = updates.stream().map(Item::record).toList();
    long weight =
        new Weigher().weigh(recent, List.of(), records) - Pieces.bytes(List.of(), records);
    Set<SetName> compared = new HashSet<>();
    for (Item item : prerequisites) {
      Rr record = item.record();
      if (item.dclass() != DClass.IN || compared.add(new SetName(record.owner(), record.type()))) {
        weight += Weigher.ofName(recent, record.owner());
      }
    }
    int sets = 0;
    for (Item item : updates) {
      if (item.dclass() == DClass.ANY && sets++ > 0) {
        weight += Weigher.ofName(recent, item.record().owner());
      }
    }
    return weight;
  }

  List<Rr> additions() {
    return updates.stream().filter(item -> item.dclass() == DClass.IN).map(Item::record).toList();
  }

  /** The names of which it deletes every set. */
  List<Name> emptied() {
    return updates.stream()
        .map(Item::record)
        .filter(it -> it.type() == Type.ANY)
        .map(Rr::owner)
        .toList();
  }

  /** Returns the rcode, having changed the draft only if that is NOERROR. */
  int applyTo(OpenZone open) {
    int rcode = check(open.draft);
    if (rcode == Rcode.NOERROR) {
      emptied().forEach(open::requireEveryType);
      Change change = over(open.draft);
      open.update(change, change::apply);
    }
    return rcode;
  }

  /**
   * Whether the rcode that this update got before is true of the draft too. NOERROR is, if its
   * edits still stand, and so does each prerequisite that they cannot have ended.
   */
  boolean bearsOut(int rcode, Draft draft) {
    if (rcode != Rcode.NOERROR) {
      return check(draft) == rcode;
    }
    List<Item> untouched = prerequisites.stream().filter(item -> !mayAlter(item.record())).toList();
    return new DynamicUpdate(zone, untouched, updates).check(draft) == Rcode.NOERROR
        && over(draft).changesNothing();
  }

  /** Whether the edits bear on what a prerequisite tests. Any edit moves the SOA's serial. */
  private boolean mayAlter(Rr tested) {
    return updates.stream()
        .map(Item::record)
        .anyMatch(
            edit ->
                tested.type() == Type.SOA
                    || (edit.owner().equals(tested.owner())
                        && (edit.type() == tested.type()
                            || edit.type() == Type.ANY
                            || tested.type() == Type.ANY)));
  }

  private int check(Draft draft) {
    int rcode = checkPrerequisites(draft, Rr::folded);
    for (int i = 0; i < updates.size() && rcode == Rcode.NOERROR; i++) {
      rcode = prescan(updates.get(i));
    }
    return rcode;
  }

  private Change over(Draft draft) {
    Change change = new Change(draft);
    updates.forEach(item -> apply(item, change));
    return change;
  }

  /** Section 3.2. */
  private int checkPrerequisites(Draft draft, UnaryOperator<Rr> compared) {
    Map<SetName, Set<Rr>> exact = new LinkedHashMap<>();
    for (Item item : prerequisites) {
      Rr record = item.record();
      if (record.ttl() != 0) {
        return Rcode.FORMERR;
      }
      if (!record.owner().isWithin(zone)) {
        return Rcode.NOTZONE;
      }
      if (item.dclass() == DClass.IN) {
        exact
            .computeIfAbsent(new SetName(record.owner(), record.type()), _ -> new HashSet<>())
            .add(compared.apply(record));
        continue;
      }
      if ((item.dclass() != DClass.ANY && item.dclass() != DClass.NONE) || !item.isBare()) {
        return Rcode.FORMERR;
      }
      boolean present = held(draft, record.owner(), record.type()).findAny().isPresent();
      if (item.dclass() == DClass.ANY && !present) {
        return record.type() == Type.ANY ? Rcode.NXDOMAIN : Rcode.NXRRSET;
      }
      if (item.dclass() == DClass.NONE && present) {
        return record.type() == Type.ANY ? Rcode.YXDOMAIN : Rcode.YXRRSET;
      }
    }
    for (Map.Entry<SetName, Set<Rr>> wanted : exact.entrySet()) {
      Set<Rr> held =
          held(draft, wanted.getKey().owner(), wanted.getKey().type())
              .map(record -> new Rr(record.owner(), record.type(), 0, record.data()))
              .map(compared)
              .collect(Collectors.toSet());
      if (!held.equals(wanted.getValue())) {
        return Rcode.NXRRSET;
      }
    }
    return Rcode.NOERROR;
  }

  private Stream<Rr> held(Draft draft, Name owner, int type) {
    return Stream.concat(draft.at(owner).stream(), Stream.of(draft.soa()))
        .filter(
            record -> record.owner().equals(owner) && (type == Type.ANY || record.type() == type));
  }

  /** Section 3.4.1. */
  private int prescan(Item item) {
    Rr record = item.record();
    if (!record.owner().isWithin(zone)) {
      return Rcode.NOTZONE;
    }
    boolean storable = !ZoneRules.isMeta(record.type());
    boolean valid =
        switch (item.dclass()) {
          case DClass.IN -> storable && (record.type() != Type.SOA || record.data().length > 0);
          case DClass.ANY -> item.isBare() && (storable || record.type() == Type.ANY);
          case DClass.NONE -> storable && record.ttl() == 0;
          default -> false;
        };
    return valid ? Rcode.NOERROR : Rcode.FORMERR;
  }

  /** Section 3.4.2. What would break the zone is skipped in silence. */
  private void apply(Item item, Change change) {
    Rr record = item.record();
    int type = record.type();
    boolean atApex = record.owner().equals(zone);
    List<Rr> held = change.at(record.owner());
    if (item.dclass() == DClass.ANY) {
      held.removeIf(
          old -> (type == Type.ANY || old.type() == type) && !(atApex && old.type() == Type.NS));
    } else if (item.dclass() == DClass.NONE) {
      if (!atApex
          || type != Type.NS
          || held.stream().filter(old -> old.type() == type).count() > 1) {
        change.delete(record);
      }
    } else if (type == Type.SOA) {
      if (atApex && Serials.isNewer(Serials.of(record), Serials.of(change.soa()))) {
        change.setSoa(record);
      }
    } else if (!clashesWithAlias(type, held)) {
      if (ZoneRules.isSingleton(type)) {
        held.removeIf(old -> old.type() == type);
      }
      change.add(record);
    }
  }

  private static boolean clashesWithAlias(int type, List<Rr> held) {
    for (Rr old : held) {
      if (!ZoneRules.maySitBesideCname(old.type())) {
        // The zone's rules hold, so one record tells whether the name is an alias.
        return !ZoneRules.maySitBesideCname(type)
            && (type == Type.CNAME) != (old.type() == Type.CNAME);
      }
    }
    return false;
  }

  private static List<Item> items(List<org.xbill.DNS.Record> records) {
    List<Item> items = new ArrayList<>(records.size());
    for (org.xbill.DNS.Record record : records) {
      Rr rr = Rr.of(record);
      // A TTL with its top bit set counts as zero (RFC 2181, 8).
      items.add(
          new Item(
              record.getDClass(), rr.ttl() < 0 ? new Rr(rr.owner(), rr.type(), 0, rr.data()) : rr));
    }
    return items;
  }

  private static List<Item> readItems(ByteReader in) {
    List<Item> items = new ArrayList<>();
    for (int left = in.count(in.remaining()); left > 0; left--) {
      items.add(new Item(in.u16(), Rr.read(in)));
    }
    return items;
  }
}
