package interisland.external.xfr;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.origin.zones.HeapShare;
import interisland.origin.zones.ZoneDifference;
import interisland.zone.Zone;
import interisland.zone.delta.CopyCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

class LargeTransferTest {
  private static final int OUT_OF_MEMORY = 3;

  /** Reads an endless delta, in a process of its own. It ends well if the reader refuses it. */
  static final class EndlessDelta {
    private EndlessDelta() {}

    public static void main(String[] arguments) {
      TransferReader reader =
          new TransferReader(Rig.EARTH, OptionalInt.of(1), new HeapShare().lease(), Runnable::run);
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
    assertThat(output).doesNotContain("OutOfMemoryError");
  }

  /** Updates can be applied only between two log entries. */
  @Test
  void aLargeFirstCopyIsSpreadOverMoreLogEntriesThanASmallOne() {
    assertThat(entriesForFirstCopy(100_000)).isGreaterThan(entriesForFirstCopy(1));
  }

  @Test
  void soIsADifferenceBetweenCopies() {
    Rig rig = new Rig();
    rig.serve("earth.", 1);
    rig.follow("earth.", false);
    Zone before = rig.earth();
    rig.serve("earth.", 2, "a.earth. 60 IN A 10.0.0.1", "b.earth. 60 IN A 10.0.0.2");
    rig.notifyOf("earth.");

    HeapShare share = new HeapShare(300);
    HeapShare.Lease first = share.lease();
    assertThat(ZoneDifference.between(before, rig.earth(), first::hold)).isPresent();
    HeapShare.Lease second = share.lease();
    assertThatThrownBy(() -> ZoneDifference.between(rig.earth(), before, second::hold))
        .hasMessageContaining("of heap");
    first.release();
    second.release();
    assertThat(ZoneDifference.between(rig.earth(), before, second::hold)).isPresent();
  }

  @Test
  void aFirstCopyOutlastsARestartBetweenItsParts(@TempDir Path folder) throws IOException {
    Rig source = firstCopy(100_000);
    List<byte[]> parts = new ArrayList<>();
    CopyCodec.encode(source.earth()).forEachRemaining(parts::add);
    Rig rig = new Rig();
    rig.follow("earth.", false);
    Source followed = Objects.requireNonNull(rig.upstream.source(Rig.EARTH));
    for (int i = 0; i < parts.size(); i++) {
      rig.order(new UpstreamCommand.CopyPart(followed, 7, i, parts.get(i), i == parts.size() - 1));
      rig.replica.restart(Files.createDirectory(folder.resolve("" + i)));
    }
    assertThatThrownBy(
            () -> rig.order(new UpstreamCommand.InstallParts(followed, 8, parts.size(), 1)))
        .hasMessageContaining("changed during the transfer");
    rig.order(new UpstreamCommand.InstallParts(followed, 7, parts.size(), 1));
    assertThat(rig.earth().head()).isEqualTo(source.earth().head());
  }

  private static long entriesForFirstCopy(int names) {
    return firstCopy(names).replica.state.position();
  }

  private static Rig firstCopy(int names) {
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
    return rig;
  }
}
