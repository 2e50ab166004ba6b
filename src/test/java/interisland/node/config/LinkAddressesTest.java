package interisland.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dtn.tcp.TcpAddress;
import interisland.dtn.tcp.TcpAddress.Protocol;
import interisland.federation.plan.Channel;
import interisland.federation.plan.Contact;
import interisland.federation.plan.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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

  @Test
  void eachOfSeveralLinksNeedsItsOwnAddresses() throws IOException {
    assertThat(read("neighbours.shore = {vsat = ['127.0.0.1:1'], iridium = []}").udp())
        .containsOnlyKeys("shore/vsat", "shore/iridium");
    Map.of(
            "['127.0.0.1:1', '127.0.0.1:2']", "give each its UDP addresses",
            "{vsat = ['127.0.0.1:1']}", "has a link `iridium`",
            "{vsat = ['127.0.0.1:1'], iridium = ['127.0.0.1:1']}", "given twice")
        .forEach(
            (value, cause) ->
                assertThatThrownBy(() -> read("neighbours.shore = " + value))
                    .hasMessageContaining(cause));
  }

  @Test
  void aPlanWhoseCapCouldNotBeKeptIsAtFault() {
    Contact wide = to("shore").on(new Channel("vsat", false, null));
    Contact thin = to("shore").capped(9000);
    assertThat(new Plan(List.of(to("shore"), thin)).fault()).get().asString().contains("overlap");
    assertThat(new Plan(List.of(wide, thin)).fault()).get().asString().contains("or none");
    assertThat(new Plan(List.of(wide, thin.on(new Channel("iridium", true, null)))).fault())
        .isEmpty();
  }

  private LinkAddresses read(String text) throws IOException {
    return Section.read(
        Files.writeString(folder.resolve("node.toml"), text),
        top ->
            LinkAddresses.read(
                top,
                List.of(
                    to("metered").capped(9000),
                    to("shore").on(new Channel("vsat", false, null)),
                    to("shore").on(new Channel("iridium", true, null)))));
  }

  private static Contact to(String party) {
    return new Contact("ship", party, 0, 1000, 0, 1000, 0, 0);
  }
}
