package interisland.origin.update;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.dns.access.Grant;
import interisland.dns.access.Scope;
import interisland.zone.Zone;
import interisland.zone.journal.Author;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * Who sends an update, and what they may change. A gateway judges that before it proposes, except
 * for a deletion of all of a name's sets. So the log carries only the scope {@link #about} such
 * names.
 */
public record Editor(String holder, String address, Scope scope) {
  /** Stands for the island itself, which may change anything and leaves no name. */
  public static final Editor UNKNOWN = new Editor("", "", Scope.ALL);

  public static Editor of(Grant grant, InetAddress client) {
    return new Editor(grant.holder(), client.getHostAddress(), grant.scope());
  }

  void require(Name owner, int type) {
    scope.require(holder, owner, type);
  }

  /** A load always states a serial, so its SOA counts only if it leaps, or differs otherwise. */
  void require(Transaction transaction, @Nullable Zone recent) {
    if (scope.isAll()) {
      return;
    }
    Rr soa = recent == null || !transaction.isLoad() ? null : recent.soa();
    for (List<Rr> records : List.of(transaction.deletes(), transaction.adds())) {
      for (Rr record : records) {
        if (soa == null
            || record.type() != Type.SOA
            || Serials.isNewer(Serials.of(record), Serials.of(soa) + 1)
            || !record.equals(Serials.with(soa, Serials.of(record)))) {
          require(record.owner(), record.type());
        }
      }
    }
  }

  Editor about(List<Name> owners) {
    return scope.isAll() ? this : new Editor(holder, address, scope.about(owners));
  }

  Author at(long timeMs) {
    return new Author(timeMs / 1000, holder, address);
  }

  ByteWriter write(ByteWriter out) {
    Set<Integer> types = scope.types();
    out.text(holder).text(address).varint(types == null ? 0 : 1L + types.size());
    if (types != null) {
      types.stream().sorted().forEach(out::u16);
    }
    out.varint(scope.names().size());
    scope.names().forEach(pattern -> out.sized(pattern.name().wire()));
    return out;
  }

  static Editor read(ByteReader in) {
    String holder = in.text();
    String address = in.text();
    long count = in.varint();
    Set<Integer> types = new HashSet<>();
    for (long left = count - 1; left > 0; left--) {
      types.add(in.u16());
    }
    List<ZonePattern> names = new ArrayList<>();
    for (long left = in.varint(); left > 0; left--) {
      names.add(new ZonePattern(Name.fromWire(in.sized())));
    }
    return new Editor(holder, address, new Scope(names, count == 0 ? null : types));
  }
}
