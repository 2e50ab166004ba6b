package interisland.dns.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import java.net.InetAddress;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AccessTest {
  private static final String SECRET = "0123456789abcdef";
  private final Grant grant =
      new Grant("dhcp", Set.of(Right.UPDATE), List.of(ZonePattern.of("*.Earth")));
  private final Access access =
      new Access(List.of(new Token(SECRET, grant)), List.of(), Access.PRIVATE_NETWORKS);

  @Test
  void onlyTheExactTokenIsAccepted() {
    assertThat(access.token(SECRET)).contains(grant);
    for (String wrong : List.of("", SECRET + "0", SECRET.substring(1))) {
      assertThat(access.token(wrong)).isEmpty();
    }
  }

  @Test
  void aGrantIsLimitedToItsRightsAndZones() {
    assertThat(grant.allows(Right.UPDATE, Name.of("a.b.earth."))).isTrue();
    assertThat(grant.allows(Right.UPDATE, Name.of("earth."))).isFalse();
    assertThat(grant.allows(Right.UPDATE, Name.of("a.unearth."))).isFalse();
    assertThat(grant.allows(Right.TRANSFER, Name.of("a.earth."))).isFalse();
    assertThatThrownBy(() -> grant.require(Right.UPDATE)).hasMessageContaining("whole island");
    assertThat(Grant.everything("root").allows(Right.ADMIN, Name.ROOT)).isTrue();
  }

  @Test
  void aGrantIncludesThePatternsThatItsOwnCover() {
    for (String within : List.of("a.earth.", "*.earth.", "*.a.earth.")) {
      assertThat(grant.includes(updating(within))).as(within).isTrue();
    }
    for (String wider : List.of("earth.", "*.", "*.unearth.")) {
      assertThat(grant.includes(updating(wider))).as(wider).isFalse();
    }
    assertThat(updating("a.earth.").includes(updating("*.a.earth."))).isFalse();
  }

  @Test
  void aRevocationLeavesWhatBothGrantsAllow() {
    Grant next =
        new Grant("dhcp", Set.of(Right.UPDATE, Right.ADMIN), updating("a.earth.", "luna.").zones());
    access.revokeAllBut(List.of(new Token(SECRET, next)), List.of());
    assertThat(access.token(SECRET)).contains(updating("a.earth."));
  }

  private static Grant updating(String... zones) {
    return new Grant("dhcp", Set.of(Right.UPDATE), Stream.of(zones).map(ZonePattern::of).toList());
  }

  @Test
  void lookupsAreOpenToPrivateAddressesOnly() {
    for (String inside :
        List.of("127.9.9.9", "172.31.255.255", "::1", "fd12::1", "::ffff:10.0.0.1")) {
      assertThat(access.mayLookUp(InetAddress.ofLiteral(inside))).as(inside).isTrue();
    }
    for (String outside : List.of("192.0.2.1", "172.32.0.0", "2001:db8::1", "::2", "::10.0.0.1")) {
      assertThat(access.mayLookUp(InetAddress.ofLiteral(outside))).as(outside).isFalse();
    }
  }

  private static boolean admits(String network, String client) {
    return new Access(List.of(), List.of(), List.of(Network.of(network)))
        .mayLookUp(InetAddress.ofLiteral(client));
  }

  @Test
  void aShortNetworkLacksItsLastBytes() {
    assertThat(admits("10/8", "10.4.0.7")).isTrue();
    assertThat(admits("10/8", "0.0.0.10")).isFalse();
    assertThat(admits("172.16/12", "172.31.0.7")).isTrue();
    assertThat(admits("172.16/12", "172.5.0.7")).isFalse();
    assertThat(admits("192.168/16", "192.168.1.7")).isTrue();
    assertThat(admits("192.168/16", "192.0.2.77")).isFalse();
    assertThat(admits("192.168.7/24", "192.168.7.1")).isTrue();
    assertThat(admits("192.168.7/24", "192.168.0.7")).isFalse();
  }

  @Test
  void aNetworkThatCouldMeanTwoThingsIsRefused() {
    for (String text : List.of("192.168", "10", "167772160/8", "10.256/16", "/8", "fe80::%1/64")) {
      assertThatThrownBy(() -> Network.of(text), text).hasMessageContaining("not a network");
    }
    for (String text : List.of("10.1.2.3/8", "192.168/8", "fd00::1/64", "::ffff:10.0.0.0/8")) {
      assertThatThrownBy(() -> Network.of(text), text).hasMessageContaining("past its prefix");
    }
  }

  @Test
  void aNetworkHoldsOnlyAddressesOfItsOwnFamily() {
    assertThat(admits("::/0", "2001:db8::1")).isTrue();
    assertThat(admits("::/0", "198.51.100.7")).isFalse();
    assertThat(admits("::/64", "198.51.100.7")).isFalse();
    assertThat(admits("0.0.0.0/0", "198.51.100.7")).isTrue();
    assertThat(admits("0.0.0.0/0", "2001:db8::1")).isFalse();
    assertThat(admits("::ffff:10.0.0.0/104", "10.4.0.7")).isTrue();
  }

  @Test
  void badSettingsNameTheirCauseAndNeverTheSecret() {
    assertThatThrownBy(() -> Network.of("10.0.0.0/33")).hasMessageContaining("not a network");
    assertThatThrownBy(() -> new Token("short", grant)).hasMessageContaining("at least 16");
    assertThatThrownBy(() -> TsigKey.parse("hmac-sha256:k.:secret!", Set.of(), List.of()))
        .hasMessage(
            "its name is not a domain name, or its secret is not base64; write a TSIG key as algorithm:name:base64, such as hmac-sha256:ops.:c2Vj...");
    assertThatThrownBy(() -> TsigKey.parse("hmac-md5:k.:AAAA", Set.of(), List.of()))
        .hasMessageContaining("hmac-sha256");
  }
}
