package interisland.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dtn.tcp.TcpAddress;
import interisland.dtn.tcp.TcpAddress.Protocol;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinkAddressesTest {
  @TempDir Path folder;

  @Test
  void eachNeighbourHasItsOwnCarrier() throws IOException {
    LinkAddresses read =
        read(
            """
            link_tcpcl = "127.0.0.1:1"
            neighbours = {a = ["127.0.0.1:2"], b = ["stcp://[::1]:3"], c = ["dials-in"]}
            """);
    assertThat(read.udp()).isEqualTo(Map.of("a", List.of(Addresses.parse("127.0.0.1:2"))));
    assertThat(read.tcp().listeners())
        .containsExactly(new TcpAddress(Protocol.TCPCL, Addresses.parse("127.0.0.1:1")));
    assertThat(read.tcp().neighbours())
        .isEqualTo(
            Map.of(
                "b",
                List.of(new TcpAddress(Protocol.STCP, Addresses.parse("[::1]:3"))),
                "c",
                List.of()));
  }

  @Test
  void whatCannotWorkIsRefused() {
    Map.of(
            "'dials-in'", "only if this node has link_tcpcl",
            "'ltp://127.0.0.1:1'", "must begin with tcpcl:// or stcp://",
            "'tcpcl://127.0.0.1:1', '127.0.0.1:2'", "all of TCP, or all plain",
            "'tcpcl://127.0.0.1'", "not an IP address and port")
        .forEach(
            (list, cause) ->
                assertThatThrownBy(() -> read("neighbours.a = [" + list + "]"))
                    .hasMessageContainingAll("node.toml:1", cause));
  }

  @Test
  void aCappedLinkNeedsUdp() throws IOException {
    assertThat(read("neighbours.metered = ['127.0.0.1:1']").udp()).containsKey("metered");
    assertThatThrownBy(() -> read("neighbours.metered = ['tcpcl://127.0.0.1:1']"))
        .hasMessageContaining("max_bytes_per_day needs UDP");
  }

  private LinkAddresses read(String text) throws IOException {
    return Section.read(
        Files.writeString(folder.resolve("node.toml"), text),
        top -> LinkAddresses.read(top, Set.of("metered")));
  }
}
