package interisland.replication.partial;

import interisland.dns.Name;
import interisland.dns.Rdata;
import interisland.dns.Rr;
import interisland.zone.file.RecordText;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.xbill.DNS.DClass;
import org.xbill.DNS.NSEC3PARAMRecord;
import org.xbill.DNS.Type;
import org.xbill.DNS.utils.base32;

/**
 * Makes the records that a signer would add to a zone. The chain is whole; no signature is real.
 */
public enum MockSigner {
  UNSIGNED,
  NSEC,
  NSEC3,
  OPT_OUT;

  public Set<Rr> sign(Name apex, List<Rr> records, int serial) {
    return sign(apex, records, serial, this == OPT_OUT ? 1 : 0);
  }

  public Set<Rr> sign(Name apex, List<Rr> records, int serial, int iterations) {
    Set<Rr> added = new TreeSet<>();
    if (this == UNSIGNED) {
      return added;
    }
    added.add(signature(apex, "SOA", serial));
    TreeSet<Name> chain = new TreeSet<>(Set.of(link(apex, apex, iterations)));
    for (Rr record : records) {
      if (record.type() != Type.NS) {
        added.add(signature(record.owner(), Rdata.typeName(record.type()), 0));
      }
      if (this == NSEC) {
        chain.add(record.owner());
      } else if (this == NSEC3 || record.type() != Type.NS) {
        for (Name name = record.owner(); !name.equals(apex); name = name.parent()) {
          chain.add(link(apex, name, iterations));
        }
      }
    }
    String hashing = "1 0 %d -".formatted(iterations);
    if (this != NSEC) {
      added.add(RecordText.parse(apex + " 0 NSEC3PARAM " + hashing));
    }
    List<Name> links = new ArrayList<>(chain);
    for (int i = 0; i < links.size(); i++) {
      String next = links.get((i + 1) % links.size()).toString();
      String data =
          this == NSEC ? "NSEC " + next : "NSEC3 " + hashing + " " + next.substring(0, 32);
      added.add(RecordText.parse(links.get(i) + " 60 " + data + " RRSIG"));
      added.add(signature(links.get(i), this == NSEC ? "NSEC" : "NSEC3", 0));
    }
    return added;
  }

  private Name link(Name apex, Name name, int iterations) {
    if (this == NSEC) {
      return name;
    }
    try {
      byte[] hash =
          new NSEC3PARAMRecord(apex.toDnsjava(), DClass.IN, 0, 1, 0, iterations, null)
              .hashName(name.toDnsjava());
      return Name.of(
          new base32(base32.Alphabet.BASE32HEX, false, true).toString(hash) + "." + apex);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Rr signature(Name owner, String type, int inception) {
    return RecordText.parse(
        "%s 60 RRSIG %s 13 1 60 9000 %d 1 earth. AQNR".formatted(owner, type, inception));
  }
}
