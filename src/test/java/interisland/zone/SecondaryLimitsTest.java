package interisland.zone;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.file.RecordText;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** New records stay within what stock secondaries can count. */
class SecondaryLimitsTest {
  private static final Name APEX = Name.of("earth.");
  private static final Name OWNER = Name.of("x.earth.");

  @ParameterizedTest
  @CsvSource({
    "APL, 1:10.0.%d.0/24, 64",
    "SPF, s%d, 64",
    "HTTPS 1 ., key%d=a, 62",
    "SVCB 1 a.earth., key%d=a, 62"
  })
  void aRecordHasNoMoreFieldsThanNsdHolds(String head, String item, int most) {
    assertThatCode(() -> update(record(head, item, most))).doesNotThrowAnyException();
    assertThatThrownBy(() -> update(record(head, item, most + 1)))
        .hasMessageContaining("over " + most);
    assertThatCode(() -> Admission.check(APEX, record(head, item, most + 1)))
        .as("a primary's zone may have it")
        .doesNotThrowAnyException();
  }

  @Test
  void aNameHasNoMoreTypesThanBindHolds() {
    List<Rr> all =
        IntStream.range(1000, 1101).mapToObj(type -> new Rr(OWNER, type, 60, new byte[1])).toList();
    List<Rr> most = all.subList(0, 100);
    assertThatCode(() -> SecondaryLimits.check(APEX, OWNER, most, most)).doesNotThrowAnyException();
    assertThatCode(() -> SecondaryLimits.check(APEX, OWNER, List.of(), all))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> SecondaryLimits.check(APEX, OWNER, all.subList(100, 101), all))
        .hasMessageContaining("over 100 types");
  }

  private static void update(Rr record) {
    SecondaryLimits.check(APEX, OWNER, List.of(record), List.of(record));
  }

  private static Rr record(String head, String item, int count) {
    String items =
        IntStream.range(100, 100 + count).mapToObj(item::formatted).collect(joining(" "));
    return RecordText.parse(OWNER + " 60 IN " + head + " " + items);
  }
}
