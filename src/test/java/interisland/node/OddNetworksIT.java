package interisland.node;

import static interisland.node.SealedSite.NODE;
import static interisland.node.SealedSite.PRIVATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;

class OddNetworksIT {
  @Test
  void theIpv4WildcardTakesNoIpv6AndALargeReplyCrossesASmallLink() throws Exception {
    SealedSite site = new SealedSite("odd-networks");
    try {
      String key = "hmac-sha256:all.:c2VjcmV0c2VjcmV0c2VjcmV0c2VjcmV0";
      site.append("secrets.toml", "\n[[tsig]]\nkey = '" + key + "'\nrights = ['update']\n");
      Files.writeString(
          site.config(), Files.readString(site.config()).replace(NODE + ":53\"", "0.0.0.0:53\""));
      site.start(false);
      assertThat(site.run("ss", "-Hlntu4").out()).contains("0.0.0.0:53 ");
      assertThat(site.run("ss", "-Hlntu6").out()).doesNotContain(":53 ");

      String text = "x".repeat(200);
      site.nsupdate(key, "earth.", "big.earth. 60 TXT" + (" " + text).repeat(5)).ok();
      site.run("ip", "link", "set", "lo", "mtu", "1000").ok();
      assertThat(site.dig(PRIVATE, "+ignore", "+bufsize=1232", "big.earth.", "TXT")).contains(text);
    } finally {
      site.stop();
    }
  }
}
