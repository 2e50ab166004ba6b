package interisland.federation.trust;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;

/** Stand-ins that cost a hash each. They catch a wrong key or altered bytes, but hide nothing. */
public final class CheapCurves implements Curves {
  public static final Curves INSTANCE = new CheapCurves();

  private CheapCurves() {}

  /** The same key for a party in every test. */
  public static PartyKey key(String party) {
    return PartyKey.generate(INSTANCE, new SplittableRandom(party.hashCode()));
  }

  /** A keyring in which everyone has its {@link #key}. */
  public static Keyring keyring(String self, Collection<String> parties) {
    Map<String, List<String>> listed = new HashMap<>();
    parties.forEach(party -> listed.put(party, List.of(key(party).publicKey().text())));
    return new Keyring(self, List.of(key(self)), listed);
  }

  @Override
  public byte[] verifyingKey(byte[] signingSecret) {
    return signingSecret;
  }

  @Override
  public byte[] sign(byte[] signingSecret, byte[] message) {
    return Arrays.copyOf(Sha256.of(signingSecret, message), SIGNATURE_BYTES);
  }

  @Override
  public boolean verify(byte[] verifyingKey, byte[] heading, byte[] message, byte[] signature) {
    return Arrays.equals(
        signature, sign(verifyingKey, new ByteWriter().raw(heading).raw(message).toBytes()));
  }

  @Override
  public byte[] agreementKey(byte[] agreementSecret) {
    return agreementSecret;
  }

  @Override
  public Optional<byte[]> agree(byte[] ours, byte[] theirs) {
    return Optional.of(
        Arrays.compare(ours, theirs) < 0 ? Sha256.of(ours, theirs) : Sha256.of(theirs, ours));
  }
}
