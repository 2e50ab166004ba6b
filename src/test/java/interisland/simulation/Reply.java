package interisland.simulation;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Answer.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.xbill.DNS.EDNSOption;
import org.xbill.DNS.ExtendedErrorCodeOption;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.SOARecord;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/**
 * What a client is told, by any interface.
 *
 * @param serials the zones that it says it was read from
 * @param ticket the ID that comes with a miss over DNS, or nothing
 */
record Reply(
    Status status, List<Rr> records, Map<Name, Integer> serials, boolean stale, String ticket) {
  private static final String PENDING = "pending ticket=";

  static Reply of(Answer answer) {
    Map<Name, Integer> serials = new LinkedHashMap<>();
    answer.zones().forEach(source -> serials.put(source.zone().apex(), source.serial()));
    return new Reply(answer.status(), answer.records(), serials, answer.stale(), "");
  }

  /** Empty if the node declined for now, or the reply did not fit. */
  static Optional<Reply> ofDns(byte[] wire) {
    Message message = parse(wire);
    ExtendedErrorCodeOption error =
        message.getOPT().getOptions(EDNSOption.Code.EDNS_EXTENDED_ERROR).stream()
            .map(ExtendedErrorCodeOption.class::cast)
            .findFirst()
            .orElse(null);
    int code = error == null ? -1 : error.getErrorCode();
    String text = error == null ? "" : String.valueOf(error.getText());
    if (code == ExtendedErrorCodeOption.NOT_READY
        || text.contains("full")
        || message.getHeader().getFlag(Flags.TC)) {
      return Optional.empty();
    }
    Map<Name, Integer> serials = new LinkedHashMap<>();
    for (int section : List.of(Section.AUTHORITY, Section.ADDITIONAL)) {
      for (var record : message.getSection(section)) {
        if (record instanceof SOARecord soa) {
          serials.put(Name.of(soa.getName()), (int) soa.getSerial());
        }
      }
    }
    int authority =
        message.getSection(Section.AUTHORITY).stream()
            .mapToInt(each -> each.getType())
            .findFirst()
            .orElse(0);
    Status status =
        switch (message.getRcode()) {
          case Rcode.NOERROR -> authority == Type.SOA ? Status.NODATA : Status.OK;
          case Rcode.NXDOMAIN -> Status.NXDOMAIN;
          case Rcode.REFUSED -> Status.REFUSED;
          default -> {
            // Hosts ask for recursion, so this is the only right form of a referral.
            if (message.getRcode() == Rcode.SERVFAIL && authority == Type.NS) {
              yield Status.REFERRAL;
            }
            if (!text.startsWith(PENDING)) {
              throw new Violation(Invariant.NO_CRASH, "a lookup failed: " + message);
            }
            yield Status.MISS;
          }
        };
    boolean stale =
        code == ExtendedErrorCodeOption.STALE_ANSWER
            || code == ExtendedErrorCodeOption.STALE_NXDOMAIN_ANSWER;
    String ticket =
        status == Status.MISS ? text.substring(PENDING.length(), text.indexOf(" expected")) : "";
    return Optional.of(
        new Reply(
            status,
            message.getSection(Section.ANSWER).stream().map(Rr::of).toList(),
            serials,
            stale,
            ticket));
  }

  static Message parse(byte[] wire) {
    try {
      return new Message(wire);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
