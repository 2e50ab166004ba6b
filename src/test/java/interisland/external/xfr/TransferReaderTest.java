package interisland.external.xfr;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Refusal;
import interisland.dns.Delta;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.origin.zones.HeapShare;
import java.time.Clock;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

class TransferReaderTest {
  private static final List<Rr> PIECES =
      Rig.records(
          1,
          2,
          3,
          "earth. 60 IN NS ns.test.",
          "a.earth. 60 IN A 10.0.0.1",
          "a.mars. 60 IN A 10.0.0.1");

  @Test
  void anotherZonesRecordIsLeftOutAndABadOneIsRefused() {
    Message request =
        new DnsClient(new ScriptedDialer(), Clock.systemUTC()).newQuery(Rig.EARTH, Type.AXFR);
    TransferReader reader =
        new TransferReader(Rig.EARTH, OptionalInt.empty(), new HeapShare().lease(), Runnable::run);
    List<Rr> stream = Stream.of(2, 3, 5, 4, 2).map(PIECES::get).toList();
    assertThat(reader.read(ScriptedDialer.reply(request, Rcode.NOERROR, stream))).isTrue();
    assertThat(((TransferReader.Whole) reader.result()).zone().names())
        .containsExactlyInAnyOrder(Rig.EARTH, PIECES.get(4).owner());

    List<Rr> bad = Rig.records(3, "earth. 60 NS ns.test.", "*.earth. 60 NS ns.test.", 3);
    assertThatThrownBy(
            () ->
                new TransferReader(
                        Rig.EARTH, OptionalInt.empty(), new HeapShare().lease(), Runnable::run)
                    .read(ScriptedDialer.reply(request, Rcode.NOERROR, bad)))
        .hasMessageContaining("*.earth. is a wildcard");
  }

  @Property(seed = "1995", tries = 5000)
  void anyStreamIsRefusedOrUnfinishedOrLeadsFromOurSerialToTheOpeningOne(
      @ForAll @Size(max = 8) List<@IntRange(min = 0, max = 5) Integer> picks) {
    Message request =
        new DnsClient(new ScriptedDialer(), Clock.systemUTC()).newQuery(Rig.EARTH, Type.IXFR);
    TransferReader reader =
        new TransferReader(Rig.EARTH, OptionalInt.of(1), new HeapShare().lease(), Runnable::run);
    List<Rr> stream = Stream.concat(Stream.of(2), picks.stream()).map(PIECES::get).toList();
    int read = 0;
    try {
      while (!reader.read(
          ScriptedDialer.reply(request, Rcode.NOERROR, List.of(stream.get(read))))) {
        if (++read == stream.size()) {
          return;
        }
      }
    } catch (Refusal refusal) {
      assertThat(refusal.reason()).isEqualTo(Refusal.Reason.INVALID);
      return;
    }
    assertThat(read).isGreaterThan(1);
    assertThat(stream.get(read)).isEqualTo(stream.getFirst());
    if (reader.result() instanceof TransferReader.Deltas(List<Delta> deltas)) {
      Rr second =
          stream.stream().filter(record -> record.owner().isWithin(Rig.EARTH)).toList().get(1);
      assertThat(Serials.of(second)).isOne();
      assertThat(deltas.getLast().serial()).isEqualTo(3);
    } else {
      assertThat(((TransferReader.Whole) reader.result()).zone().soa())
          .isEqualTo(stream.getFirst());
    }
  }
}
