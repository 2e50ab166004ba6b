package interisland.dtn.directory;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.base.codec.Cbor;
import interisland.dns.Name;
import interisland.federation.Deed;
import interisland.federation.Party;
import interisland.federation.Register;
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

    /** The version at which a federation knows its subject. */
    default long versionIn(Register federation) {
      return federation.version(subject());
    }
  }

  /** Parts of one order under one signature. Each is judged as a statement of that version. */
  record Several(List<Body> parts) implements Body {
    static final int MAX_PARTS = 256;

    @Override
    public String subject() {
      return parts.getFirst().subject() + " and more";
    }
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

  /** All contacts between two parties, in both directions. None ends their link. */
  record Linked(String link, List<Contact> contacts) implements Body {
    private static final String PREFIX = "link ";

    static String subjectOf(Contact contact) {
      return contact.from().compareTo(contact.to()) < 0
          ? PREFIX + contact.from() + " " + contact.to()
          : PREFIX + contact.to() + " " + contact.from();
    }

    static boolean isSubject(String subject) {
      return subject.startsWith(PREFIX);
    }

    @Override
    public String subject() {
      return link;
    }

    @Override
    public long versionIn(Register federation) {
      return Math.max(federation.version(link), federation.version(PLAN));
    }

    boolean covers(Contact contact) {
      return link.contains(contact.from())
          && link.contains(contact.to())
          && link.equals(subjectOf(contact));
    }

    Linked ended() {
      return new Linked(link, List.of());
    }
  }

  /** A step in the move of a suffix. Its statement's version is the generation that it names. */
  sealed interface Transfer extends Body {
    long generation();

    /** What the statement adds to the record of its suffix. */
    Title title();

    /** Whether the federation has this step, or a deed that has overtaken it. */
    boolean isKnownTo(Register federation);
  }

  /**
   * An authority's offer.
   *
   * @param from the suffix's own deed until now, or null if the deed above governs it
   * @param holder the island that is to sign. All record it, even if they hear its deed too late
   */
  record Offered(Name suffix, @Nullable Deed from, Title.Offer offer, @Nullable String holder)
      implements Transfer {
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
      Title asked =
          new Title(suffix, null, List.of(), holder == null ? List.of() : List.of(holder));
      return Title.of(suffix, from, List.of(offer)).merge(asked);
    }

    @Override
    public boolean isKnownTo(Register federation) {
      Title known = federation.title(suffix);
      return known != null && known.has(offer) && known.islands().containsAll(title().islands());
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
    public boolean isKnownTo(Register federation) {
      Title known = federation.title(deed.suffix());
      return known != null && Objects.equals(known.merge(title()).deed(), known.deed());
    }
  }

  /** After its first word, the subject of a version names its parties. */
  static List<String> partiesOf(String subject) {
    List<String> words = List.of(subject.split(" ", -1));
    return words.subList(1, words.size());
  }

  /** One statement for these, which have the same issuer and version. */
  static Statement of(List<Statement> parts) {
    Statement first = parts.getFirst();
    return parts.size() == 1
        ? first
        : new Statement(
            first.issuer, first.version, new Several(parts.stream().map(Statement::body).toList()));
  }

  List<Statement> parts() {
    return body instanceof Several(List<Body> parts)
        ? parts.stream().map(part -> new Statement(issuer, version, part)).toList()
        : List.of(this);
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
