package interisland.base.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Makes the table that ends the manual's page of alarms, and checks that the page has it. */
class AlarmsPageTest {
  private static final String HEAD = "| alarm | meaning | what to do |\n|---|---|---|\n";

  @Test
  void thePageListsEveryKind() throws IOException {
    String page = Files.readString(Path.of("docs/reference/alarms.md"));
    String made =
        Stream.of(AlarmKind.values())
            .sorted(Comparator.comparing(AlarmKind::toString))
            .map(kind -> "| `%s` | %s. | %s. |\n".formatted(kind, kind.meaning, kind.remedy))
            .collect(Collectors.joining("", page.substring(0, page.indexOf(HEAD)) + HEAD, ""));
    Files.writeString(Path.of("target/alarms.md"), made);

    assertThat(page).as("copy target/alarms.md to docs/reference").isEqualTo(made);
  }
}
