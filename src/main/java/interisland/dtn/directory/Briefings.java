package interisland.dtn.directory;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import interisland.base.codec.Cbor;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.federation.Federation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A headquarters' account of the sites that hold only an excerpt of the directory. Such a site is
 * sent the statements about the {@linkplain FleetIndex core}, and a briefing whenever a topic that
 * it knows or has asked for changes. The store's owner owns it.
 */
final class Briefings {
  private static final int TABLE = 14;

  /** Room for an island's subscriptions, and for the areas that its local zones cover. */
  private static final int MAX_PATTERNS = 2 * Amendments.MAX_PARTIES;

  /** One site's account. */
  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  private static final class Account {
    String site = "";

    /** Whether the site has outgrown its excerpt, and is sent every statement. */
    boolean complete;

    /** Whether a complete briefing has given it the statements that it was spared. */
    boolean hasLog;

    NavigableSet<String> topics = new TreeSet<>();
    List<Name> names = List.of();
    List<ZonePattern> patterns = List.of();

    /**
     * What the site's next briefing must hold: all that it should know, or these topics and
     * answers.
     */
    boolean owedAll;

    NavigableSet<String> owedTopics = new TreeSet<>();
    NavigableSet<Name> owedAnswers = new TreeSet<>();

    /** False in a row of format 5, which never briefed a site that was formed from an export. */
    boolean vetted;

    boolean isOwedAll() {
      return owedAll || (!vetted && !complete);
    }

    boolean isOwed() {
      return isOwedAll()
          || (complete && !hasLog)
          || !owedTopics.isEmpty()
          || !owedAnswers.isEmpty();
    }

    Stream<String> wished(FleetIndex index) {
      return Stream.concat(names.stream().map(ZonePattern::new), patterns.stream())
          .flatMap(index::topicsOf);
    }

    void tell(Collection<String> news) {
      topics.addAll(news);
      owedTopics.addAll(news);
      if (topics.size() > FleetIndex.MAX_TOPICS) {
        outgrow();
      }
    }

    void outgrow() {
      owedAll |= !complete;
      complete = true;
      topics.clear();
      owedTopics.clear();
    }
  }

  private final String self;
  private final Store store;
  private final StatementLog log;
  private final Supplier<Federation> stated;
  private final Map<String, Account> accounts = new TreeMap<>();
  private @Nullable FleetIndex lastIndex;

  Briefings(String self, Store store, StatementLog log, Supplier<Federation> stated) {
    this.self = self;
    this.store = store;
    this.log = log;
    this.stated = stated;
    store.scanPrefix(
        Keyspace.DIRECTORY.key(TABLE).toBytes(),
        (_, row) -> {
          Account account = Cbor.decode(row, Account.class);
          accounts.put(account.site, account);
          return true;
        });
  }

  /** The sites that have an account. A site that has asked for everything may be no neighbour. */
  Set<String> sites() {
    return accounts.keySet();
  }

  /** The sites that are to be kept told. One that has gone to another headquarters is not. */
  Stream<String> served() {
    return accounts.values().stream()
        .filter(account -> account.complete || index().isSite(account.site))
        .map(account -> account.site);
  }

  boolean hasAccounts() {
    return !accounts.isEmpty();
  }

  boolean isBriefed(String party) {
    Account account = accounts.get(party);
    return account != null && !account.complete;
  }

  boolean isOwed(String party) {
    Account account = accounts.get(party);
    return account != null && account.isOwed();
  }

  /** The rows of the log that a party is sent. */
  List<Audience> audiencesOf(String party) {
    List<Audience> audiences = new ArrayList<>(List.of(Audience.ALL, Audience.only(party)));
    if (isBriefed(party)) {
      audiences.add(Audience.BRIEFED);
      audiences.add(Audience.unbriefedAnd(party));
    }
    if (!isBriefed(party) || index().keepers.contains(party)) {
      audiences.add(Audience.UNBRIEFED);
    }
    return audiences;
  }

  /** A row of one of a party's {@link #audiencesOf audiences}, as that party is sent it. */
  Statement.Signed itemFor(String party, StatementLog.Row row) {
    Audience audience = row.audience();
    return isBriefed(party)
            && audience.kind() == Audience.Kind.UNBRIEFED
            && !audience.party().equals(party)
        ? new Aside.Deposit(row.signed()).toItem()
        : row.signed();
  }

  /** An item of the log, as it is sent while {@link ForgottenJoins} are awaited. */
  static Statement.Signed withoutVacancies(Statement.Signed item) {
    return Aside.isOne(item) && Aside.read(item) instanceof Aside.Briefing briefing
        ? briefing.withoutVacancies().toItem()
        : item;
  }

  /** Has every site told what {@link #withoutVacancies} left out. */
  void oweVacancies() {
    log.append(Aside.Briefing.forAll(index(), List.of(), areas()), Audience.BRIEFED);
    for (Account account : List.copyOf(accounts.values())) {
      if (account.complete || !account.names.isEmpty()) {
        account.owedAll |= account.complete;
        account.owedAnswers.addAll(account.names);
        save(account);
      }
    }
  }

  List<Name> areas() {
    return index().areas;
  }

  /** Opens the account of a new site, which is to be founded from its {@link #excerptOf}. */
  void open(String site) {
    Account account = new Account();
    account.site = site;
    account.vetted = true;
    save(account);
  }

  /** A site may have lost its state, and with it the plan by which it could say so. */
  void oweAll(String party) {
    Account account = accounts.get(party);
    if (account != null && !account.complete) {
      account.owedAll = true;
      save(account);
    }
  }

  Federation excerptOf(String site) {
    return index().excerpt(site, List.of());
  }

  /**
   * Takes a site's wish, which may hold anything.
   *
   * @param first whether it is the first since either party may have lost its state
   */
  void hear(String site, Aside.Wish wish, boolean first) {
    if (wish.names().size() > FleetIndex.MAX_TOPICS || wish.patterns().size() > MAX_PATTERNS) {
      throw Refusal.invalid("a site asks for too many names");
    }
    List<Name> names = List.copyOf(wish.names());
    List<ZonePattern> patterns = List.copyOf(wish.patterns());
    List<String> known = List.copyOf(wish.sites());
    FleetIndex index = index();
    Account account = accounts.getOrDefault(site, new Account());
    account.owedAll |= first || account.site.isEmpty();
    account.site = site;
    if (wish.everything() || mayPassOn(site, index)) {
      account.outgrow();
      account.hasLog &= !Boolean.TRUE.equals(wish.lacksLog()) || isLogOnItsWay(site);
    } else if (!account.complete) {
      names.stream().filter(it -> !account.names.contains(it)).forEach(account.owedAnswers::add);
      account.owedAnswers.retainAll(names);
      account.names = names;
      account.patterns = patterns;
      // A site that we have forgotten may come back, when a keeper returns its statements.
      account.tell(
          Stream.concat(known.stream(), account.wished(index))
              .filter(topic -> !account.topics.contains(topic))
              .toList());
    }
    save(account);
  }

  private boolean isLogOnItsWay(String site) {
    return log.after(List.of(Audience.only(site)), 0)
        .map(StatementLog.Row::signed)
        .filter(Aside::isOne)
        .anyMatch(it -> Aside.read(it) instanceof Aside.Briefing told && told.log() != null);
  }

  /** Has a site told of another that writes to it, and says whether that is news. */
  boolean introduce(String writer, String site) {
    Account account = accounts.get(site);
    if (account == null
        || account.complete
        || writer.equals(site)
        || account.topics.contains(writer)
        || !index().isTopic(writer)) {
      return false;
    }
    account.tell(List.of(writer));
    save(account);
    return true;
  }

  /**
   * Puts the briefing that a party is owed in the log. The sites that it tells of are told of that
   * party in turn, so that their key rotations wait for it. Returns those.
   */
  List<String> write(String party) {
    Account account = accounts.get(party);
    return account == null || !account.isOwed() ? List.of() : write(account, index());
  }

  private List<String> write(Account account, FleetIndex index) {
    String party = account.site;
    Federation part =
        account.complete
            ? index.federation
            : account.isOwedAll()
                ? index.excerpt(party, account.topics).withExcerpt(null)
                : index.only(account.owedTopics);
    List<Name> answered = List.copyOf(account.isOwedAll() ? account.names : account.owedAnswers);
    log.append(
        new Aside.Briefing(
            part,
            account.complete,
            index.areas,
            answered,
            false,
            index.federation.version(Statement.PLAN),
            account.complete && !account.hasLog ? log.statements() : null),
        Audience.only(party));
    account.hasLog = account.complete;
    List<String> told = List.copyOf(account.owedTopics);
    account.owedAll = false;
    account.vetted = true;
    account.owedTopics.clear();
    account.owedAnswers.clear();
    save(account);
    return told.stream().filter(other -> introduce(party, other)).toList();
  }

  /**
   * Notes what some statements change for each site, before they enter the log. Gives the audience
   * of each.
   */
  Function<Statement, Audience> prepare(
      Federation earlier, Federation later, List<Statement> statements) {
    if (accounts.isEmpty()) {
      return _ -> Audience.ALL;
    }
    FleetIndex before = index(earlier);
    FleetIndex after = index(later);
    Function<Statement, Audience> audiences = it -> audienceOf(it.body(), before, after);
    Set<String> changed = before.changesTo(after);
    // No site could follow a statement about a topic that it does not know.
    boolean heardByAll = statements.stream().map(audiences).anyMatch(Audience.ALL::equals);
    List<String> revealed =
        changed.stream().filter(it -> before.isTopic(it) && !after.isTopic(it)).toList();
    if (heardByAll && statements.stream().noneMatch(Briefings::isPlan)) {
      revealed = changed.stream().filter(before::isTopic).toList();
    }
    if (heardByAll) {
      // Such a statement may stand only after what a site is owed, as the removal of a rival.
      for (Account account : List.copyOf(accounts.values())) {
        if (!account.owedTopics.isEmpty() && before.isSite(account.site)) {
          var _ = write(account, before);
        }
      }
    }
    if (!revealed.isEmpty() || !before.areas.equals(after.areas)) {
      log.append(Aside.Briefing.forAll(before, revealed, after.areas), Audience.BRIEFED);
    }
    boolean replanned = statements.stream().anyMatch(it -> isPlan(it) && !after.isCore(it.body()));
    for (Account account : List.copyOf(accounts.values())) {
      follow(account, after, changed, replanned);
    }
    return audiences;
  }

  private static boolean isPlan(Statement statement) {
    return statement.body() instanceof Statement.Contacts;
  }

  /** Only the statement of a deed has its papers, so the taker is sent that, and the offer. */
  private static Audience audienceOf(Statement.Body body, FleetIndex before, FleetIndex after) {
    if (before.isCore(body) || after.isCore(body)) {
      return Audience.ALL;
    }
    return switch (body) {
      case Statement.Offered offered -> Audience.unbriefedAnd(offered.offer().taker());
      case Statement.Conveyed conveyed -> Audience.unbriefedAnd(conveyed.deed().holder());
      default -> Audience.UNBRIEFED;
    };
  }

  private void follow(Account account, FleetIndex index, Set<String> changed, boolean replanned) {
    if (!index.has(account.site)) {
      accounts.remove(account.site);
      store.delete(key(account.site));
      log.dropAsides(account.site, log.end());
    } else if (!account.complete && mayPassOn(account.site, index)) {
      account.outgrow();
      save(account);
    } else if (!account.complete) {
      List<String> news =
          Stream.of(Stream.of(account.site), account.topics.stream(), account.wished(index))
              .flatMap(topics -> topics.filter(changed::contains))
              .toList();
      if (replanned || !news.isEmpty()) {
        account.owedAll |= replanned;
        account.tell(news);
        save(account);
      }
    }
  }

  private static boolean mayPassOn(String party, FleetIndex index) {
    return !index.isSite(party) && FleetIndex.hubOf(index.federation, party) == null;
  }

  private FleetIndex index() {
    return index(stated.get());
  }

  @SuppressWarnings("ReferenceEquality") // comparing federations would cost as much as indexing
  private FleetIndex index(Federation federation) {
    if (lastIndex == null || lastIndex.federation != federation) {
      lastIndex = new FleetIndex(federation, self);
    }
    return lastIndex;
  }

  private void save(Account account) {
    accounts.put(account.site, account);
    store.put(key(account.site), Cbor.encode(account));
  }

  private static byte[] key(String site) {
    return Keyspace.DIRECTORY.key(TABLE).text(site).toBytes();
  }
}
