package interisland.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class AddressesTest {
  @Test
  void aMemberMayHaveAHostNameButNoMistypedAddress() {
    assertThat(Addresses.parseMember("gw-1.camp.example:7053").isUnresolved()).isTrue();
    assertThat(Addresses.parseMember("gw.camp.:7053").getHostString()).isEqualTo("gw.camp.");
    assertThatThrownBy(() -> Addresses.parseMember("g_w:1")).hasMessageContaining("host name");
    assertThat(Addresses.parseMember("[::1]:7053")).isEqualTo(Addresses.parse("[::1]:7053"));
    for (String text :
        List.of("192.168.1:7053", "gw", "gw:0", "gw:70000", "g_w:1", "gw-:1", "a/b:1")) {
      assertThatThrownBy(() -> Addresses.parseMember(text), text).hasMessageContaining(text);
    }
  }

  @Test
  void anAddressThatLacksAByteIsRefusedAndNotGuessed() {
    for (String text : List.of("192.168.1", "192.168.1:53", "5353")) {
      assertThatThrownBy(() -> Addresses.parseServer(text), text)
          .hasMessageContaining("not an IP address");
    }
    assertThat(Addresses.format(Addresses.parseServer("192.168.1.7"))).isEqualTo("192.168.1.7:53");
    assertThat(Addresses.parseServer("::1")).isEqualTo(Addresses.parse("[::1]:53"));
  }
}
