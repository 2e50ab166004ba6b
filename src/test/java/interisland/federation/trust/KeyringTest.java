package interisland.federation.trust;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyringTest {
  private static final byte[] CONTEXT = {1};
  private static final byte[] TEXT = "serial 42".getBytes(UTF_8);

  private final RandomGenerator random = new SplittableRandom(1);
  private final PartyKey earthKey = PartyKey.generate(Curves.REAL, random);
  private final PartyKey marsKey = PartyKey.generate(Curves.REAL, random);
  private final PartyKey newKey = PartyKey.generate(Curves.REAL, random);
  private final Keyring earth = ring("earth", List.of(earthKey), earthKey);
  private final Keyring mars = ring("mars", List.of(marsKey), earthKey);

  private Keyring ring(String self, List<PartyKey> held, PartyKey... listedForEarth) {
    List<String> earths = Stream.of(listedForEarth).map(key -> key.publicKey().text()).toList();
    return new Keyring(
        self, held, Map.of("earth", earths, "mars", List.of(marsKey.publicKey().text())));
  }

  @Test
  void derivesThePublicKeysOfRfc8032AndRfc7748() {
    HexFormat hex = HexFormat.of();
    byte[] signing =
        hex.parseHex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60");
    byte[] agreeing =
        hex.parseHex("77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a");
    assertThat(hex.formatHex(Curves.REAL.verifyingKey(signing))).startsWith("d75a980182b10ab7");
    assertThat(hex.formatHex(Curves.REAL.agreementKey(agreeing))).startsWith("8520f0098930a754");
  }

  @Test
  void aSignatureHoldsForOnePartyPurposeAndMessage() {
    byte[] signature = earth.sign("heads", TEXT);
    assertThat(earth.sign("heads", TEXT)).isEqualTo(signature);
    assertThat(mars.verify("earth", "heads", TEXT, signature)).isTrue();
    assertThat(mars.verify("earth", "keys", TEXT, signature)).isFalse();
    assertThat(mars.verify("mars", "heads", TEXT, signature)).isFalse();
    assertThat(mars.verify("earth", "heads", CONTEXT, signature)).isFalse();
    assertThat(altered(signature)).noneMatch(bad -> mars.verify("earth", "heads", TEXT, bad));
  }

  @Test
  void aSealIsRepeatableAndOpensOnlyUnchangedAndInItsDirection() {
    byte[] sealed = earth.seal("mars", CONTEXT, TEXT);
    assertThat(sealed).hasSize(TEXT.length + Keyring.SEAL_OVERHEAD_BYTES);
    assertThat(ring("earth", List.of(earthKey), earthKey).seal("mars", CONTEXT, TEXT))
        .isEqualTo(sealed);
    assertThat(mars.open("earth", CONTEXT, sealed)).contains(TEXT);
    assertThat(mars.open("earth", TEXT, sealed)).isEmpty();
    assertThat(earth.open("mars", CONTEXT, sealed)).isEmpty();
    assertThat(altered(sealed)).allMatch(bad -> mars.open("earth", CONTEXT, bad).isEmpty());
  }

  @Test
  void aMacCoversItsRange() {
    byte[] mac = earth.mac("mars", TEXT, 1, 5);
    assertThat(mars.checkMac("earth", TEXT, 1, 5, mac)).isTrue();
    assertThat(mars.checkMac("earth", TEXT, 1, 6, mac)).isFalse();
    assertThat(altered(mac)).noneMatch(bad -> mars.checkMac("earth", TEXT, 1, 5, bad));
  }

  @Test
  void bothSidesKeepTalkingWhileEitherIsOneStepAheadInARotation() {
    List<PartyKey> both = List.of(earthKey, newKey);
    Keyring announced = ring("earth", both, earthKey, newKey);
    Keyring heard = ring("mars", List.of(marsKey), earthKey, newKey);
    Keyring retired = ring("earth", both, newKey);
    Keyring done = ring("mars", List.of(marsKey), newKey);
    assertTalk(announced, mars);
    assertTalk(announced, heard);
    assertTalk(retired, heard);
    assertTalk(retired, done);
    assertThat(done.open("earth", CONTEXT, earth.seal("mars", CONTEXT, TEXT))).isEmpty();
  }

  @Test
  void textSurvivesAnEditorButNotATypo() {
    String saved = "\ufeff" + earthKey.privateText() + "\r\n";
    assertThat(PartyKey.parse(Curves.REAL, saved).publicKey()).isEqualTo(earthKey.publicKey());
    assertThatThrownBy(() -> PublicPartyKey.parse(saved)).hasMessageContaining("ii1-public-");
    assertThatThrownBy(() -> PublicPartyKey.parse(earthKey.publicKey().text().substring(0, 50)))
        .hasMessageContaining("cut short");
  }

  @Test
  void aPartyWithoutAUsableKeyIsNotKnown() {
    String zero = new PublicPartyKey(new byte[64]).text();
    var ring = new Keyring("earth", List.of(earthKey), Map.of("luna", List.of(zero)));
    assertThat(ring.knows("luna")).isFalse();
    assertThat(ring.knows("mars")).isFalse();
  }

  private static void assertTalk(Keyring earth, Keyring mars) {
    assertThat(mars.open("earth", CONTEXT, earth.seal("mars", CONTEXT, TEXT))).contains(TEXT);
    assertThat(earth.open("mars", CONTEXT, mars.seal("earth", CONTEXT, TEXT))).contains(TEXT);
    assertThat(mars.verify("earth", "heads", TEXT, earth.sign("heads", TEXT))).isTrue();
  }

  /** Every truncation, and every copy with one byte changed. */
  private static List<byte[]> altered(byte[] good) {
    List<byte[]> all = new ArrayList<>();
    for (int at = 0; at < good.length; at++) {
      byte[] changed = good.clone();
      changed[at] ^= 1;
      all.add(changed);
      all.add(Arrays.copyOf(good, at));
    }
    return all;
  }
}
