package interisland.dtn.link.frame;

import interisland.base.codec.MalformedException;
import interisland.dtn.bundle.Bundle;
import java.util.Optional;

/** Asks a caller to send a random number back under its tag, which no recording can, or does so. */
public record Challenge(long number, boolean isAnswer) {
  /** Only bundles this small are looked into. */
  private static final int MAX_BUNDLE_BYTES = 128;

  public Challenge answer() {
    return new Challenge(number, true);
  }

  /** The one that a bundle carries. The link must have found the bundle authentic. */
  public static Optional<Challenge> in(byte[] authentic) {
    if (authentic.length > MAX_BUNDLE_BYTES) {
      return Optional.empty();
    }
    try {
      Bundle bundle = Bundle.decode(authentic);
      return !bundle.primary().isFragment()
              && Frame.read(bundle.payload()) instanceof Frame.Check check
          ? Optional.of(check.challenge())
          : Optional.empty();
    } catch (MalformedException _) {
      return Optional.empty();
    }
  }
}
