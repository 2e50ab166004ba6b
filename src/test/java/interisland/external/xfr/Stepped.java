package interisland.external.xfr;

import interisland.dns.Rr;
import interisland.dns.Serials;
import java.util.List;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;

/** A zone that has a last step, so that its next IXFR needs no whole comparison. */
final class Stepped {
  private Stepped() {}

  /**
   * Follows earth up to this serial by an empty step, which the primary goes on giving. The
   * requests so far are forgotten.
   */
  static void follow(Rig rig, long serial, String... records) {
    long before = Integer.toUnsignedLong((int) serial - 1);
    rig.serve("earth.", before, records);
    rig.follow("earth.", false);
    rig.serve("earth.", serial, records);
    rig.notifyOf("earth.");
    rig.dialer.requests.clear();
    List<Rr> step = Rig.records(serial, before, serial, serial);
    rig.dialer.script =
        request ->
            request.getSection(Section.AUTHORITY).stream()
                    .anyMatch(soa -> Serials.of(Rr.of(soa)) == (int) before)
                ? List.of(ScriptedDialer.reply(request, Rcode.NOERROR, step))
                : rig.answer(request);
  }
}
