package interisland.replication.partial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.replication.partial.wire.Reply;
import interisland.replication.partial.wire.ReplySection;
import interisland.replication.partial.wire.ReplySection.Item;
import interisland.zone.Verdict;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** A packed section says what a plain one does, in fewer bytes. */
class PackedRepliesTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(strings = {"", "earth."})
  void anyItemsComeBackAndNoDamageLeadsOutOfTheZone(String suffix) {
    Name apex = Name.of(suffix.isEmpty() ? "." : suffix);
    for (int round = 0; round < 300; round++) {
      Reply reply = reply(apex, Stream.generate(() -> anyItem(suffix)).limit(round % 40).toList());
      byte[] packed = reply.toBytes(true);
      assertThat(Reply.read(packed)).isEqualTo(reply);

      packed[random.nextInt(packed.length)] = (byte) random.nextInt(256);
      try {
        for (ReplySection section : Reply.read(packed).sections()) {
          assertThat(section.items()).allMatch(item -> item.name().isWithin(section.apex()));
        }
      } catch (MalformedException _) {
        // So much the better.
      }
    }
  }

  @Test
  void aChangedAddressCostsItsNewLabelAndElevenBytes() {
    TreeSet<Integer> types = new TreeSet<>(List.of(1, 5, 6, 12, 15, 16, 28, 33, 35, 52, 64, 65));
    List<Item> items =
        IntStream.range(100, 200)
            .mapToObj(number -> Name.of("h" + number + ".example."))
            .map(
                name ->
                    item(
                        name,
                        List.of(
                            new Rr(name, Type.A, 300, data(4, 256)),
                            Verdict.knownTypes(name, types))))
            .toList();
    assertThat(reply(Name.ROOT, items).toBytes(true).length).isLessThan(100 * (5 + 11) + 100);
    assertThat(reply(Name.ROOT, items).toBytes(false).length).isGreaterThan(100 * 50);
  }

  @ParameterizedTest
  @CsvSource({"500, 200, 3000", "60000, 12, 250000"})
  void aWildcardsRecordIsSentOnceUpToALimit(int length, int names, int mostBytes) {
    byte[] data = data(length, 256);
    List<Item> items =
        IntStream.range(0, names)
            .mapToObj(number -> Name.of("n" + number + ".hot."))
            .map(name -> item(name, List.of(new Rr(name, 65280, 300, data))))
            .toList();
    Reply reply = reply(Name.ROOT, items);

    assertThat(reply.toBytes(true).length).isLessThan(mostBytes);
    assertThat(Reply.read(reply.toBytes(true))).isEqualTo(reply);
  }

  private static Reply reply(Name apex, List<Item> items) {
    return new Reply(1, 2, true, List.of(new ReplySection(apex, false, items, null)), List.of());
  }

  private static Item item(Name name, List<Rr> records) {
    return new Item(name, new Verdict(Verdict.Kind.EXISTS, records, List.of()), false);
  }

  private Item anyItem(String suffix) {
    Name name = anyName(suffix);
    List<Rr> records =
        Stream.generate(
                () ->
                    new Rr(
                        random.nextInt(5) == 0 ? anyName(suffix) : name,
                        random.nextBoolean() ? Type.A : Type.TXT,
                        random.nextInt(2),
                        data(List.of(0, 1, 4, 96, 97).get(random.nextInt(5)), 2)))
            .limit(random.nextInt(4))
            .toList();
    return random.nextInt(6) == 0 ? new Item(name, null, true) : item(name, records);
  }

  private Name anyName(String suffix) {
    String text = "";
    for (int labels = random.nextInt(4); labels > 0; labels--) {
      text += "l" + random.nextInt(3) + ".";
    }
    return Name.of((text + suffix).isEmpty() ? "." : text + suffix);
  }

  private byte[] data(int length, int values) {
    byte[] data = new byte[length];
    for (int i = 0; i < Math.min(length, 4); i++) {
      data[i] = (byte) random.nextInt(values);
    }
    return data;
  }
}
