package interisland.replication.partial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Page;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.dtn.stream.Transport.Channel;
import interisland.replication.partial.wire.NameRequest;
import interisland.replication.partial.wire.PartialCommand;
import interisland.replication.partial.wire.PartialTable;
import interisland.replication.partial.wire.Related;
import interisland.ticket.Island;
import interisland.zone.Verdict;
import interisland.zone.file.RecordText;
import interisland.zone.lookup.Answer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** A miss brings along the names that its client asks for next. */
class RelatedNamesTest {
  private static final String MX = "corp.earth. 60 IN MX 10 mx.host.earth.";

  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a. | MX 1 m.b. | m.b. _dmarc.a. _mta-sts.a. _25._tcp.m.b.
          a. | MX 0 . |
          _x.a. | MX 1 m.b. | m.b. _25._tcp.m.b.
          a. | SRV 0 0 1 b. | b.
          a. | PTR b. | b.
          a. | HTTPS 0 b. | b.
          a. | SVCB 1 . alpn=h2 |
          a. | NAPTR 1 1 "s" "SIP+D2U" "" _sip._udp.b. | _sip._udp.b.
          a. | TXT "V=SPF1 inc" "lude:B.c -a:d.e/24 mx:f.g redirect=h.i." | b.c. d.e. f.g. h.i. _dmarc.a.
          _spf.a. | TXT "v=spf1 a mx ip4:1.2.3.4 exists:%{i}.b include:c.%{d} include:d..e include:f.g" | f.g.
          a. | TXT "v=spf10 include:b.c" |
          _mta-sts.a. | TXT "v=STSv1; id=1" | mta-sts.a.
          a. | A 192.0.2.1 |
          """)
  void recordsLeadToTheseNames(String owner, String data, String expected) {
    assertThat(related(RecordText.parse(owner + " 60 IN " + data)))
        .isEqualTo(expected == null ? "" : expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {Type.MX, Type.SRV, Type.PTR, Type.HTTPS, Type.NAPTR, Type.TXT})
  void badDataLeadsNowhere(int type) {
    for (int length = 0; length < 12; length++) {
      byte[] data = new byte[length];
      Arrays.fill(data, (byte) 50);
      assertThat(related(new Rr(Name.of("a."), type, 60, data))).isEmpty();
    }
  }

  @Test
  void aPrefixThatWouldNotFitIsLeftOut() {
    String owner = ("x".repeat(62) + ".").repeat(4);
    assertThat(related(RecordText.parse(owner + " 60 IN MX 1 m.b."))).isEqualTo("m.b.");
  }

  private static String related(Rr record) {
    var verdict = new Verdict(Verdict.Kind.EXISTS, List.of(record), List.of());
    return String.join(
        " ", Related.of(record.owner(), verdict).stream().map(Name::toString).toList());
  }

  @Test
  void aWholeTreeComesWithOneRequestAndStaysCurrent() {
    earth.create("host.earth.", "mx.host.earth. 60 IN A 192.0.2.1", spf("_a.host", "_b"));
    earth.create(
        "earth.",
        "www.earth. 60 IN CNAME corp.earth.",
        MX,
        spf("corp", "_a.host"),
        "_b.earth. 60 IN CNAME _c.earth.",
        spf("_c", "_d"));
    fetch("www.earth");

    assertThat(Stream.of("mx.host", "_25._tcp.mx.host", "_dmarc.corp", "_a.host", "_b", "_d"))
        .allMatch(label -> holds(label + ".earth"));
    assertThat(mars.partials.requestsSent()).isOne();
    assertThat(earth.partials.relatedNames()).isEqualTo(7);

    earth.edit("host.earth.", "+mx.host.earth. 60 IN A 192.0.2.2");
    earth.edit("earth.", "+corp.earth. 60 IN MX 20 new.earth.");
    world.settle();
    assertThat(mars.records("mx.host.earth")).hasSize(2);
    assertThat(holds("new.earth")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 64, 255})
  void aRequestBringsNoMoreThanItsAllowanceInAllItsLife(int allowance, @TempDir Path folder) {
    mars.partials.allowRelated(allowance);
    earth.create(
        "earth.",
        IntStream.range(1, 400)
            .mapToObj(n -> spf("_" + n, "_" + 2 * n, "_" + (2 * n + 1)))
            .toArray(String[]::new));
    fetch("_1.earth");
    // The nearest come first.
    assertThat(IntStream.rangeClosed(1, allowance + 1)).allMatch(n -> holds("_" + n + ".earth"));

    earth.replica.restart(folder);
    earth.edit("earth.", "+" + spf("_1", "_more"), "+" + spf("_2", "_yet"));
    world.settle();
    assertThat(mars.zone("earth").size()).isEqualTo(allowance + 1);
  }

  @Test
  void theAllowanceEndsWithItsName() {
    earth.create("earth.", MX);
    fetch("corp.earth");
    assertThat(allowances()).isOne();
    var held = new PartialCommand.HeldName(Name.of("earth"), Name.of("corp.earth"));
    mars.replica.entry(() -> mars.partials.apply(new PartialCommand.Drop(List.of(held))));
    world.settle();

    earth.edit("earth.", "+" + spf("mx.host", "_late"));
    world.settle();
    assertThat(allowances()).isZero();
    assertThat(holds("_late.earth")).isFalse();
  }

  @Test
  void aHiddenZonesRecordsDoNotGoAlong() {
    earth.hidden.add(Name.of("host.earth"));
    earth.create("host.earth.", "mx.host.earth. 60 IN A 192.0.2.1", spf("mx.host", "_secret"));
    earth.create("earth.", MX);
    fetch("corp.earth");
    assertThat(mars.lookUp("mx.host.earth").status()).isEqualTo(Answer.Status.NXDOMAIN);
    assertThat(holds("_secret.earth")).isFalse();
  }

  @Test
  void aThirdIslandIsAskedUnpromptedAndLeadsNoFurther() {
    Island luna = new Island(world, "luna");
    luna.create("luna.", "a.luna. 60 IN SRV 0 0 1 b.earth.", "a.luna. 60 IN SRV 0 0 1 c.luna.");
    earth.create("earth.", "a.earth. 60 IN SRV 0 0 1 a.luna.");
    fetch("a.earth");
    world.scheduler.runFor(10_000);
    assertThat(holds("a.luna")).isTrue();
    assertThat(mars.partials.names()).isEqualTo(2);
  }

  @Test
  void anIslandOfAnEarlierVersionIsSentNone() {
    earth.create("earth.", MX);
    world.network.damage =
        sent -> {
          byte[] body = sent.bytes();
          return sent.channel() == Channel.REQUEST && body[0] == NameRequest.Message.TAG
              ? new StreamMessage(
                  sent.from(), sent.to(), sent.channel(), Arrays.copyOf(body, body.length - 3))
              : sent;
        };
    fetch("corp.earth");
    assertThat(mars.partials.names()).isOne();
  }

  private long allowances() {
    List<Page.Row> rows = new ArrayList<>();
    Page.walk(earth.replica.state.store(), PartialTable.ALLOWANCES.key().toBytes(), rows::add);
    return rows.size();
  }

  @Test
  void aRequestThatOvertakesAnUnsubscribeBringsItsOwnZonesNames() {
    earth.create("host.earth.", "mx.host.earth. 60 IN A 192.0.2.1");
    earth.create("earth.", MX);
    earth.heldWhole.addAll(List.of(Name.of("earth."), Name.of("host.earth.")));

    fetch("corp.earth");

    assertThat(holds("_dmarc.corp.earth")).isTrue();
    assertThat(earth.partials.relatedNames()).as("none of the other zone's").isEqualTo(2);
  }

  private void fetch(String name) {
    String ticket = mars.ask(name);
    world.settle();
    assertThat(mars.isAnswered(ticket)).isTrue();
  }

  private boolean holds(String name) {
    return mars.lookUp(name).status() != Answer.Status.MISS;
  }

  private static String spf(String owner, String... includes) {
    return owner
        + ".earth. 60 IN TXT \"v=spf1"
        + String.join("", Stream.of(includes).map(each -> " include:" + each + ".earth").toList())
        + "\"";
  }
}
