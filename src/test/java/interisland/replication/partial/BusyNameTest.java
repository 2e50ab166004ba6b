package interisland.replication.partial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.replication.partial.wire.PartialTable;
import interisland.ticket.Island;
import interisland.zone.file.RecordText;
import interisland.zone.lookup.ProvedVerdicts;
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
import org.xbill.DNS.Type;

/** Many held verdicts depend on some records of one name, and its other records change. */
class BusyNameTest {
  private static final String APEX = "earth.";
  private static final String[] DELEGATION = {
    "sub.earth. 60 IN NS busy.earth.", "busy.earth. 60 IN A 10.0.0.1"
  };

  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");

  private void create(MockSigner signer, String... texts) {
    List<Rr> records = Stream.of(texts).map(RecordText::parse).toList();
    earth.create(
        APEX,
        Stream.concat(records.stream(), signer.sign(Name.of(APEX), records, 1).stream())
            .map(Rr::toString)
            .toArray(String[]::new));
  }

  private void hold(String pattern, int count) {
    mars.replica.entry(
        () ->
            IntStream.range(0, count)
                .forEach(i -> mars.partials.want(Name.of(pattern.formatted(i)), Type.A, false)));
    world.settle();
    assertThat(mars.zone(APEX).size()).isGreaterThanOrEqualTo(count);
  }

  /** Gives the count of log entries that the change took at the origin. */
  private long change(String... edits) {
    long before = earth.replica.state.position();
    earth.edit(APEX, edits);
    world.settle();
    assertThat(mars.zone(APEX).soa()).isEqualTo(earth.zone(APEX).soa());
    assertThat(mars.zone(APEX).names())
        .allMatch(
            name ->
                mars.zone(APEX).verdict(name).equals(ProvedVerdicts.of(earth.zone(APEX), name)));
    return earth.replica.state.position() - before;
  }

  @ParameterizedTest
  @CsvSource({
    "NSEC,     a.earth. 60 IN A 10.0.0.1,   x%d.earth.,     earth. 60 IN TXT new",
    "NSEC,     a.earth. 60 IN A 10.0.0.1,   x%d.earth.,     a.earth. 60 IN A 10.0.0.2",
    "NSEC3,    a.earth. 60 IN A 10.0.0.1,   x%d.earth.,     earth. 60 IN TXT new",
    "UNSIGNED, sub.earth. 60 IN NS earth.,  x%d.sub.earth., earth. 60 IN TXT new",
    "UNSIGNED, sub.earth. 60 IN NS a.test., x%d.sub.earth., sub.earth. 60 IN TXT new",
    "UNSIGNED, earth. 60 IN DNAME test.,    x%d.earth.,     earth. 60 IN TXT new"
  })
  void aChangeThatNoVerdictHasLooksAtNone(
      MockSigner signer, String record, String held, String added) {
    create(signer, record);
    hold(held, 3000);

    assertThat(change("+" + added)).isLessThan(5);
  }

  @Test
  void aNewSignatureOfALinkReachesItsDenials() {
    create(MockSigner.NSEC, "a.earth. 60 IN A 10.0.0.1");
    hold("x%d.earth.", 30);

    var _ = change("+earth. 60 RRSIG NSEC 13 1 60 9000 7 1 earth. AQNR");
  }

  @Test
  void aServersAddressReachesItsDelegations() {
    create(MockSigner.UNSIGNED, DELEGATION);
    hold("x%d.sub.earth.", 30);

    var _ = change("+busy.earth. 60 IN AAAA 2001:db8::1");
  }

  @Test
  void theWatchesOfTheLastReleaseWorkAndAreReplacedAtTheirFirstChange(@TempDir Path folder) {
    create(MockSigner.NSEC, DELEGATION);
    hold("x%d.earth.", 3000);
    hold("x%d.sub.earth.", 30);
    int rows = watches().size();
    earth.replica.entry(this::dropInterests);
    earth.replica.restart(folder);
    world.settle();

    assertThat(
            change(
                "+busy.earth. 60 IN A 10.0.0.2",
                "+earth. 60 RRSIG NSEC 13 1 60 9000 7 1 earth. AQNR"))
        .isGreaterThan(5);

    assertThat(change("+earth. 60 IN TXT new")).isLessThan(5);
    assertThat(watches()).hasSize(rows);
  }

  private List<Page.Row> watches() {
    List<Page.Row> rows = new ArrayList<>();
    Page.walk(earth.replica.state.store(), PartialTable.WATCHES.key().toBytes(), rows::add);
    return rows;
  }

  /** Rewrites each watch as 0.7 stored it. */
  private void dropInterests() {
    Store store = earth.replica.state.store();
    for (Page.Row row : watches()) {
      byte[] key = row.key();
      int apex = PartialTable.read(key).position();
      int watched = apex + Name.lengthAt(key, apex);
      int island = watched + Name.lengthAt(key, watched);
      if (key[island] == 0) {
        store.delete(key);
        store.put(
            new ByteWriter()
                .raw(key, 0, island)
                .raw(Arrays.copyOfRange(key, island + 2, key.length))
                .toBytes(),
            row.value());
      } else if (row.value().length > 0) {
        ByteReader in = new ByteReader(row.value());
        ByteWriter out = new ByteWriter().sized(in.sized()).u8(in.u8() & 3).u8(in.u8());
        long others = in.varint();
        out.varint(others);
        for (int i = 0; i < others; i++) {
          out.sized(in.sized());
          in.skip(1);
        }
        store.put(key, out.raw(in.raw(in.remaining())).toBytes());
      }
    }
  }
}
