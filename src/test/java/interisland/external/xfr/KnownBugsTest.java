package interisland.external.xfr;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** Open bugs in following a primary. Each test asserts what is right. */
class KnownBugsTest {
  private static final int OUT_OF_MEMORY = 3;

  /** Reads an endless delta, in a process of its own. It ends well if the reader refuses it. */
  static final class EndlessDelta {
    private EndlessDelta() {}

    public static void main(String[] arguments) {
      TransferReader reader = new TransferReader(Rig.EARTH, OptionalInt.of(1));
      Message request = Message.newQuery(Rig.soa(Rig.EARTH, 1).toDnsjava());
      List<Rr> records = Rig.records(2, 1, 2);
      try {
        for (int i = 0; !reader.read(ScriptedDialer.reply(request, Rcode.NOERROR, records)); i++) {
          records = List.of(new Rr(Name.of(i + ".earth."), 731, 60, new byte[10_000]));
        }
      } catch (Refusal refusal) {
        assertThat(refusal.reason()).isEqualTo(Refusal.Reason.TOO_LARGE);
      }
    }
  }

  @Test
  @KnownBug("K74")
  void aDeltaThatTheHeapCannotHoldIsRefused() throws IOException, InterruptedException {
    Process reader =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                EndlessDelta.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(reader.getInputStream().readAllBytes(), UTF_8);
    assertThat(reader.waitFor()).as(output).isIn(0, OUT_OF_MEMORY);
    assertThat(output).as("K74").doesNotContain("OutOfMemoryError");
  }

  /** Updates can be applied only between two log entries. */
  @Test
  @KnownBug("K73")
  void aLargeFirstCopyIsSpreadOverMoreLogEntriesThanASmallOne() {
    assertThat(entriesForFirstCopy(100_000)).as("K73").isGreaterThan(entriesForFirstCopy(1));
  }

  private static long entriesForFirstCopy(int names) {
    Rig rig = new Rig();
    rig.serve("earth.", 1);
    for (int i = 0; i < names; i++) {
      rig.zones.get(Rig.EARTH).add(new Rr(Name.of(i + ".earth."), Type.A, 60, new byte[4]));
    }
    List<Rr> whole = new ArrayList<>(rig.zones.get(Rig.EARTH));
    whole.add(whole.getFirst());
    rig.dialer.script =
        request ->
            request.getQuestion().getType() == Type.SOA
                ? rig.answer(request)
                : whole.stream()
                    .gather(Gatherers.windowFixed(1000))
                    .map(some -> ScriptedDialer.reply(request, Rcode.NOERROR, some))
                    .toList();
    rig.follow("earth.", false);
    assertThat(rig.earth().size()).isEqualTo(names + 1);
    return rig.replica.state.position();
  }
}
