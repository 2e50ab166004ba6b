package interisland.federation.trust;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** A party's private key: one seed, which gives a signing and an agreement secret. Immutable. */
public final class PartyKey {
  private static final String PREFIX = "ii1-private-";

  private final Curves curves;
  private final byte[] seed;
  private final PublicPartyKey publicKey;

  private PartyKey(Curves curves, byte[] seed) {
    this.curves = curves;
    this.seed = seed;
    this.publicKey =
        new PublicPartyKey(
            new ByteWriter()
                .raw(curves.verifyingKey(secret("signing")))
                .raw(curves.agreementKey(secret("agreement")))
                .toBytes());
  }

  /** A new key. Outside tests, the generator must be a {@link SecureRandom}. */
  public static PartyKey generate(Curves curves, RandomGenerator random) {
    byte[] seed = new byte[Curves.KEY_BYTES];
    random.nextBytes(seed);
    return new PartyKey(curves, seed);
  }

  /** Reads {@link #privateText}, or throws {@link IllegalArgumentException} with the cause. */
  public static PartyKey parse(Curves curves, String text) {
    return new PartyKey(curves, KeyText.parse(PREFIX, Curves.KEY_BYTES, text));
  }

  public String privateText() {
    return KeyText.format(PREFIX, seed);
  }

  public PublicPartyKey publicKey() {
    return publicKey;
  }

  Curves curves() {
    return curves;
  }

  byte[] sign(byte[] message) {
    return curves.sign(secret("signing"), message);
  }

  Optional<byte[]> agree(PublicPartyKey theirs) {
    return curves.agree(secret("agreement"), theirs.agreementKey());
  }

  private byte[] secret(String use) {
    return Sha256.of(("interisland 1 " + use).getBytes(UTF_8), seed);
  }

  @Override
  public String toString() {
    return "the private half of " + publicKey;
  }
}
