package interisland.dns.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import java.net.InetAddress;
import java.util.List;
import java.util.Set;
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
  void lookupsAreOpenToPrivateAddressesOnly() {
    for (String inside :
        List.of("127.9.9.9", "172.31.255.255", "::1", "fd12::1", "::ffff:10.0.0.1")) {
      assertThat(access.mayLookUp(InetAddress.ofLiteral(inside))).as(inside).isTrue();
    }
    for (String outside : List.of("192.0.2.1", "172.32.0.0", "2001:db8::1", "::2", "::10.0.0.1")) {
      assertThat(access.mayLookUp(InetAddress.ofLiteral(outside))).as(outside).isFalse();
    }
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
