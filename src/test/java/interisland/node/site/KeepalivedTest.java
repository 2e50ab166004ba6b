package interisland.node.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeepalivedTest {
  private final Keepalived three =
      new Keepalived(addresses("10.4.0.53", "10.4.0.54", "10.4.0.55"), "eth0");

  @Test
  void thePackagedFileIsThatOfOneAddress() throws IOException {
    assertThat(Files.readString(Path.of("packaging/keepalived.conf")))
        .endsWith(new Keepalived(addresses("10.4.0.53"), "eth0").file(0, 3, Site.HTTP_PORT));
  }

  @Test
  void eachGatewayComesFirstForOneAddressAndSecondForAnother() {
    assertThat(IntStream.range(0, 3).mapToObj(gateway -> priorities(three.file(gateway, 3, 80))))
        .containsExactly(
            List.of("200", "180", "190"),
            List.of("190", "200", "180"),
            List.of("180", "190", "200"));
    assertThat(three.file(0, 3, 80)).contains("/127.0.0.1/80 ").doesNotContain("8053");
  }

  @Test
  void addressesThatCannotFloatAreRefused() {
    assertThatThrownBy(() -> three.requireFor(addresses("10.4.0.1", "10.4.0.2")))
        .hasMessageContaining("at most one address for each");
    assertThatThrownBy(() -> three.requireFor(addresses("10.4.0.1", "10.4.0.2", "10.4.0.53")))
        .hasMessageContaining("must not be a --host");
    assertThatThrownBy(() -> new Keepalived(addresses("10.4.0.53", "10.4.0.53"), "eth0"))
        .hasMessageContaining("different");
    assertThatThrownBy(() -> new Keepalived(List.of(), "eth0 }"))
        .hasMessageContaining("--interface");
  }

  private static List<String> priorities(String file) {
    return Pattern.compile(" priority (\\d+)")
        .matcher(file)
        .results()
        .map(each -> each.group(1))
        .toList();
  }

  private static List<InetAddress> addresses(String... texts) {
    return Stream.of(texts).map(InetAddress::ofLiteral).toList();
  }
}
