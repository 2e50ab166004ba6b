package interisland.dns;

import java.util.ArrayList;
import java.util.List;
import org.xbill.DNS.Address;
import org.xbill.DNS.SPFRecord;
import org.xbill.DNS.TXTRecord;
import org.xbill.DNS.Type;

/**
 * A record's data as dig shows it. dnsjava leaves out quotes, and writes IPv6 addresses in full.
 */
final class DataText {
  private static final int GROUPS = 8;

  private DataText() {}

  static String of(Rr record) {
    byte[] data = record.data();
    if (record.type() == Type.A && data.length == Integer.BYTES) {
      return Address.toDottedQuad(data);
    }
    if (record.type() == Type.AAAA && data.length == 2 * GROUPS) {
      return address(data);
    }
    return switch (record.toDnsjava()) {
      case TXTRecord text -> quoted(text.getStrings());
      case SPFRecord text -> quoted(text.getStrings());
      case org.xbill.DNS.Record other -> other.rdataToString().strip();
    };
  }

  private static String quoted(List<String> escaped) {
    return '"' + String.join("\" \"", escaped) + '"';
  }

  /** RFC 5952: the first longest run of two or more zero groups is left out. */
  private static String address(byte[] data) {
    List<String> groups = new ArrayList<>();
    int longest = 1;
    int end = 0;
    for (int group = 0, run = 0; group < GROUPS; group++) {
      int value = Wire.u16(data, 2 * group);
      groups.add(Integer.toHexString(value));
      run = value == 0 ? run + 1 : 0;
      if (run > longest) {
        longest = run;
        end = group + 1;
      }
    }
    return end == 0
        ? String.join(":", groups)
        : String.join(":", groups.subList(0, end - longest))
            + "::"
            + String.join(":", groups.subList(end, GROUPS));
  }
}
