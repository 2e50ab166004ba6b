package interisland.dns.access;

import interisland.base.health.Refusal;

/** A bearer token for HTTP. */
public record Token(String secret, Grant grant) {
  public static final int MIN_CHARACTERS = 16;

  public Token {
    if (secret.length() < MIN_CHARACTERS) {
      throw new Refusal(
          Refusal.Reason.INVALID,
          "token '" + grant.holder() + "' needs at least " + MIN_CHARACTERS + " characters");
    }
  }

  @Override
  public String toString() {
    return "token " + grant.holder();
  }
}
