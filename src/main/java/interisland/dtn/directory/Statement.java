package interisland.dtn.directory;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.base.codec.Cbor;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import interisland.federation.trust.Keyring;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One party's word on one subject of the directory. The highest version of a subject stands.
 *
 * @param issuer an authority; or, for a party's keys, that party
 */
record Statement(String issuer, long version, Body body) {
  static final String PLAN = "plan";
  private static final String PURPOSE = "directory 1";

  /** What is stated. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Body {
    String subject();
  }

  /** All about a party but its keys, which are left empty. Null removes the party. */
  record Terms(String name, @Nullable Party party) implements Body {
    static Terms of(Party party) {
      return new Terms(party.name(), party.withKeys(List.of()));
    }

    @Override
    public String subject() {
      return "party " + name;
    }
  }

  record Keys(String name, List<String> keys) implements Body {
    @Override
    public String subject() {
      return subjectOf(name);
    }

    static String subjectOf(String name) {
      return "keys " + name;
    }
  }

  record Contacts(List<Contact> contacts) implements Body {
    @Override
    public String subject() {
      return PLAN;
    }
  }

  /** A statement as it is kept and passed on. */
  record Signed(byte[] statement, byte[] signature) {
    Statement read() {
      return Cbor.decode(statement, Statement.class);
    }

    boolean isBy(String issuer, Keyring keyring) {
      return keyring.verify(issuer, PURPOSE, statement, signature);
    }
  }

  Signed sign(Keyring keyring) {
    byte[] bytes = Cbor.encode(this);
    return new Signed(bytes, keyring.sign(PURPOSE, bytes));
  }
}
