package interisland.dtn.directory;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.base.codec.Cbor;
import interisland.dns.Name;
import interisland.federation.Deed;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.Title;
import interisland.federation.plan.Contact;
import interisland.federation.trust.Keyring;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One party's word on one subject of the directory. The highest version of a subject stands.
 *
 * @param issuer an authority; for a party's keys, also that party; for a deed, also the giver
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

  /** A step in the move of a suffix. Its statement's version is the generation that it names. */
  sealed interface Transfer extends Body {
    long generation();

    /** What it adds to the record of its suffix. */
    Title title();

    /** Whether the federation has this step, or a deed that has overtaken it. */
    boolean isKnownTo(Federation federation);
  }

  /**
   * An authority's offer.
   *
   * @param from the suffix's own deed until now, or null if the deed above governs it
   */
  record Offered(Name suffix, @Nullable Deed from, Title.Offer offer) implements Transfer {
    @Override
    public String subject() {
      return "offer of " + suffix + " to " + offer.taker();
    }

    @Override
    public long generation() {
      return offer.generation();
    }

    @Override
    public Title title() {
      return Title.of(suffix, from, List.of(offer));
    }

    @Override
    public boolean isKnownTo(Federation federation) {
      Title known = federation.title(suffix);
      return known != null && known.has(offer) && known.islands().contains(offer.taker());
    }
  }

  /**
   * A deed.
   *
   * @param papers what the giver tells the taker alone, sealed. An authority's deed has none
   */
  record Conveyed(Deed deed, byte[] papers) implements Transfer {
    @Override
    public String subject() {
      return "deed of " + deed.suffix();
    }

    @Override
    public long generation() {
      return deed.generation();
    }

    @Override
    public Title title() {
      return Title.of(deed.suffix(), deed, List.of());
    }

    @Override
    public boolean isKnownTo(Federation federation) {
      Title known = federation.title(deed.suffix());
      return known != null && Objects.equals(known.merge(title()).deed(), known.deed());
    }
  }

  /** The subject under which the log keeps it. No party's deed can take the place of another's. */
  String logSubject() {
    return body instanceof Conveyed ? body.subject() + " by " + issuer : body.subject();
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
