package interisland.external.xfr;

import static interisland.external.xfr.Rig.EARTH;
import static interisland.external.xfr.Rig.records;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** A primary's serial may change more than one transaction holds. */
class OversizedStepTest {
  private static final String NS = "earth. 60 IN NS ns.test.";
  private static final int NAMES = 4300;
  private static final byte[] DATA = new byte[64_000];

  private final Rig rig = new Rig();

  /** The new TTLs delete and add 275 MB. */
  @Test
  void theZoneIsFollowedPastIt() {
    serve(1, 60);
    rig.follow("earth.", false);
    serve(2, 300);
    rig.notifyOf("earth.");

    assertThat(rig.alarms()).isEmpty();
    assertThat(rig.serial()).isEqualTo(2);
    assertThat(rig.earth().size()).isEqualTo(NAMES + 1);
    assertThat(rig.earth().at(Name.of("7.earth."))).map(Rr::ttl).containsExactly(300);
  }

  private void serve(int serial, int ttl) {
    rig.serve("earth.", serial);
    List<Rr> whole = new ArrayList<>(records(serial, NS));
    IntStream.range(0, NAMES)
        .forEach(i -> whole.add(new Rr(Name.of(i + ".earth."), 731, ttl, DATA)));
    whole.add(Rig.soa(EARTH, serial));
    rig.dialer.script =
        request ->
            request.getQuestion().getType() == Type.SOA
                ? rig.answer(request)
                : replies(request, whole);
  }

  /** Each message is made when it is read, so that few are on the heap. */
  private static List<Message> replies(Message request, List<Rr> records) {
    return new AbstractList<>() {
      @Override
      public Message get(int index) {
        return ScriptedDialer.reply(request, Rcode.NOERROR, List.of(records.get(index)));
      }

      @Override
      public int size() {
        return records.size();
      }
    };
  }
}
