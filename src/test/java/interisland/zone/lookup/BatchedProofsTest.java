package interisland.zone.lookup;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.replication.partial.MockSigner;
import interisland.zone.Zones;
import interisland.zone.file.RecordText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.ExtendedFlags;
import org.xbill.DNS.Message;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.Section;

/** Proofs that are found for a whole batch, or kept from earlier replies, change no reply. */
class BatchedProofsTest {
  private static final List<String> APEXES = List.of("earth.", "luna.");
  private static final List<String> LABELS = List.of("a", "b", "c", "d", "e", "f", "g", "h", "*");

  private final Random random = new Random(3);
  private final Rig rig = new Rig();
  private final Query[] batch = Stream.generate(Query::new).limit(100).toArray(Query[]::new);

  BatchedProofsTest() {
    APEXES.forEach(apex -> rig.zone(apex, 1, ""));
  }

  @Test
  void aUsedResponderRepliesLikeANewOneInEveryVersion() {
    List<Zones> versions = new ArrayList<>();
    List<byte[]> questions = Stream.generate(this::anyQuestion).limit(400).toList();
    for (int round = 0; round < 40; round++) {
      String apex = any(APEXES);
      List<String> data = List.of("A 192.0.2.1", "A 192.0.2.2", "TXT t", "NS ns.example.");
      sign(
          apex,
          any(List.of(MockSigner.values())),
          Stream.generate(() -> anyName(apex) + " 60 " + any(data)).limit(random.nextInt(120)));
      versions.add(rig.tables.snapshot());
      int first = random.nextInt(questions.size() - batch.length);
      List<byte[]> asked = questions.subList(first, first + 1 + random.nextInt(batch.length));
      assertRepliesLikeANewOne(versions.getLast(), asked, true);
      assertRepliesLikeANewOne(any(versions), asked, random.nextBoolean());
      assertRepliesLikeANewOne(versions.getLast(), asked.reversed(), false);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "NSEC, x.gone.earth., A, x.gone.earth.",
    "NSEC3, x.gone.earth., A, gone.earth.",
    "NSEC3, www.earth., AAAA, www.earth.",
    "NSEC3, x.cut.earth., A, cut.earth."
  })
  void aBatchFindsTheProofThatADenialNeedsAndNoneForAnAnswer(
      MockSigner signer, String name, String type, String proved) {
    sign("earth.", signer, Stream.of("www.earth. 60 A 192.0.2.1", "cut.earth. 60 NS ns.example."));
    Zones zones = rig.tables.snapshot();
    parse(batch[0], question(name, type));
    parse(batch[1], question("www.earth.", "A"));
    rig.responder.warm(zones, batch, 2);
    byte[] wire = Name.of(proved).wire();
    assertThat(batch[0].proof.isFor(batch[0].zone.signing(), wire, 0, wire.length)).isTrue();
    assertThat(batch[1].proof).isNull();
  }

  private void assertRepliesLikeANewOne(Zones zones, List<byte[]> questions, boolean warmed) {
    for (int i = 0; i < questions.size(); i++) {
      parse(batch[i], questions.get(i));
    }
    if (warmed) {
      rig.responder.warm(zones, batch, questions.size());
    }
    for (int i = 0; i < questions.size(); i++) {
      Responder fresh = new Responder();
      assertThat(rig.responder.respond(zones, batch[i], Rig.NOW))
          .isEqualTo(fresh.respond(zones, parse(new Query(), questions.get(i)), Rig.NOW));
      assertThat(rig.responder.toBytes()).isEqualTo(fresh.toBytes());
    }
  }

  /** Replaces a zone's records by edits, as a signer's changes would. */
  private void sign(String origin, MockSigner signer, Stream<String> texts) {
    Name apex = Name.of(origin);
    Set<Rr> records = new TreeSet<>(texts.map(RecordText::parse).toList());
    records.addAll(signer.sign(apex, List.copyOf(records), 1));
    records.add(RecordText.parse(origin + " 60 NS ns.example."));
    Map<Name, List<Rr>> owned = records.stream().collect(groupingBy(Rr::owner));
    for (Name old : rig.tables.snapshot().get(apex).names()) {
      if (!owned.containsKey(old)) {
        rig.tables.put(apex, old, List.of());
      }
    }
    owned.forEach((owner, set) -> rig.tables.put(apex, owner, set));
  }

  private static Query parse(Query query, byte[] wire) {
    assertThat(query.parse(wire, 0, wire.length, false)).isEqualTo(Query.Kind.PLAIN);
    return query;
  }

  private static byte[] question(String name, String type) {
    Message message = Rig.question(name, type, false);
    message.addRecord(new OPTRecord(1232, 0, 0, ExtendedFlags.DO), Section.ADDITIONAL);
    return message.toWire();
  }

  private byte[] anyQuestion() {
    return question(anyName(any(APEXES)), any(List.of("A", "TXT", "DS")));
  }

  private String anyName(String parent) {
    String name = any(LABELS) + "." + parent;
    return random.nextInt(3) == 0 || name.length() > 12 ? name : anyName(name);
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
