package interisland.dtn.directory;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.Cbor;
import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.dtn.link.routing.Topology;
import interisland.federation.Deed;
import interisland.federation.Excerpt;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.Register;
import interisland.federation.Title;
import interisland.federation.plan.Contact;
import interisland.federation.plan.Routes;
import interisland.federation.trust.Curves;
import interisland.federation.trust.Keyring;
import interisland.federation.trust.PartyKey;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one party, island or relay, knows of its federation, and who may change it. Authorities
 * state parties, keys and plans. Any other party can only replace its own keys, one version at a
 * time, and sign over a suffix that it holds. The store's owner changes it, and any thread may read
 * its {@link #topology}.
 */
final class FederationState {
  private static final byte[] KEY = Keyspace.DIRECTORY.key(0).toBytes();
  private static final byte[] ONLY_TO_ADD = {1};

  /** An empty row that says that the plan here is an operator's own, and others may not have it. */
  private static final byte[] LOCAL_PLAN = Keyspace.DIRECTORY.key(12).toBytes();

  /** An empty row that says that a statement beyond the excerpt came from another than its hub. */
  private static final byte[] PASSED_OVER = Keyspace.DIRECTORY.key(19).toBytes();

  private static final AlarmKind REJECTED = AlarmKind.DIRECTORY_REJECTED;

  /**
   * All that is stored but the log.
   *
   * @param federation its plan may name parties that are not here, or no longer
   * @param switchedAt when we began to speak with the newest of our listed keys, or 0
   */
  private record Contents(Federation federation, List<String> privateKeys, long switchedAt) {
    Contents with(Federation other) {
      return new Contents(other, privateKeys, switchedAt);
    }
  }

  private record Known(Contents contents, Topology topology) {}

  final String self;
  final Store store;
  final Alarms alarms;
  final StatementLog log;
  final DeedInbox inbox;
  final Briefings briefings;
  private final Curves curves;
  private final Runnable changed;
  private final Map<String, PartyKey> parsed;

  /** By neighbour and subject, the tests that end the alarm for a refused statement. Not stored. */
  private final Map<String, Map<String, Predicate<Register>>> lacking = new HashMap<>();

  private volatile @Nullable Known known;

  /** What a neighbour's statements have made of the federation, while more follow. */
  private @Nullable Draft unsaved;

  /** Loads what the store has, if anything. */
  FederationState(String self, Store store, Curves curves, Alarms alarms, Runnable changed) {
    this(self, store, curves, alarms, changed, new HashMap<>());
  }

  /** The state that the store now holds. Keys are slow to parse, so it keeps those that were. */
  FederationState reloaded() {
    return new FederationState(self, store, curves, alarms, changed, parsed);
  }

  private FederationState(
      String self,
      Store store,
      Curves curves,
      Alarms alarms,
      Runnable changed,
      Map<String, PartyKey> parsed) {
    this.parsed = parsed;
    this.self = self;
    this.store = store;
    this.curves = curves;
    this.alarms = alarms;
    this.changed = changed;
    log = new StatementLog(store);
    inbox = new DeedInbox(store);
    briefings = new Briefings(self, store, log, this::stated);
    byte[] saved = store.get(KEY);
    known = saved == null ? null : index(Cbor.decode(saved, Contents.class));
  }

  void found(Federation federation, List<PartyKey> own) {
    requireNotAnothers(federation);
    save(
        requireSelf(
            new Contents(
                federation.withAuthority(), own.stream().map(PartyKey::privateText).toList(), 0)));
  }

  /**
   * Refuses the export of a site that knows only a part of the federation, unless we are that site.
   */
  void requireNotAnothers(Federation file) {
    Excerpt excerpt = file.excerpt();
    if (excerpt != null && !excerpt.site().equals(self)) {
      throw Refusal.invalid(
          "this federation file has only what the site "
              + excerpt.site()
              + " knows. Use `interisland party export` at its headquarters");
    }
  }

  void replace(Federation federation) {
    save(requireSelf(new Contents(federation.withAuthority(), contents().privateKeys(), 0)));
  }

  /** Keeps these private keys too, for when an operator lists them. */
  void hold(List<PartyKey> keys) {
    save(
        new Contents(
            contents().federation(),
            heldWith(keys.stream().map(PartyKey::privateText)),
            switchedAt()));
  }

  private List<String> heldWith(Stream<String> more) {
    return Stream.concat(contents().privateKeys().stream(), more).distinct().toList();
  }

  boolean isFounded() {
    return known != null;
  }

  Topology topology() {
    return requireNonNull(known, "the directory is not loaded yet").topology();
  }

  Federation federation() {
    return topology().federation();
  }

  List<String> ownKeys() {
    return topology().party(self).keys();
  }

  long keysVersion(String party) {
    return federation().version(Statement.Keys.subjectOf(party));
  }

  long switchedAt() {
    return contents().switchedAt();
  }

  boolean holds(String publicKey) {
    return contents().privateKeys().stream().anyMatch(key -> publicText(key).equals(publicKey));
  }

  /** Makes all these statements as an authority, or none. */
  void publish(List<Statement.Body> bodies, long now) {
    if (!requireNonNull(federation().party(self)).authority()) {
      throw new Refusal(
          Refusal.Reason.FORBIDDEN,
          self
              + " is no authority. Give this order at "
              + federation().parties().stream()
                  .filter(Party::authority)
                  .map(Party::name)
                  .collect(Collectors.joining(" or "))
              + ", or use --local to change only what this island knows");
    }
    if (federation().excerpt() != null) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          self + " was a site, and waits for the whole directory from its headquarters");
    }
    RetiredNumbers.requireFree(store, federation(), bodies);
    // A party that has lost a suffix to a rival must not get it back when the rival gives it up.
    Set<Party> stated = new HashSet<>(contents().federation().parties());
    Set<String> subjects = bodies.stream().map(Statement.Body::subject).collect(Collectors.toSet());
    Stream<Statement.Body> losers =
        federation().parties().stream()
            .filter(party -> !stated.contains(party))
            .map(Statement.Terms::of)
            .filter(terms -> !subjects.contains(terms.subject()))
            .map(Statement.Body.class::cast);
    List<Statement> statements =
        Stream.of(
                losers,
                PlanChanges.orphanedBy(bodies, contents().federation()).stream(),
                bodies.stream())
            .flatMap(each -> each)
            .map(body -> new Statement(self, Math.max(now, lastVersion(body) + 1), body))
            .toList();
    Federation wanted = Amendments.settled(amended(contents(), statements).federation());
    // The offers go first, so that no party takes a changed entry for a move.
    Stream<Statement> transfers =
        Conveyancing.ordered(federation(), wanted, bodies, now).stream()
            .map(transfer -> new Statement(self, transfer.generation(), transfer));
    issue(Stream.concat(transfers, statements.stream()).toList(), contents());
  }

  private long lastVersion(Statement.Body body) {
    return body instanceof Statement.Contacts
        ? PlanChanges.newest(federation())
        : body.versionIn(federation());
  }

  /** Publishes a plan, as its differences from the last if it is large. */
  void publishPlan(List<Contact> plan, long now) {
    publish(
        store.get(LOCAL_PLAN) == null
            ? PlanChanges.between(contents().federation().contacts(), plan)
            : List.of(new Statement.Contacts(plan)),
        now);
    store.delete(LOCAL_PLAN);
  }

  /** Publishes a plan link by link, which leaves alone the links that this party has forgotten. */
  void publishLinks(List<Contact> plan, long now) {
    publish(
        List.copyOf(PlanChanges.eachLink(contents().federation().contacts(), plan).values()), now);
  }

  /** Signs deeds of suffixes that this party holds, with papers that only their takers can read. */
  void convey(Map<Deed, byte[]> papers) {
    List<Statement> deeds = new ArrayList<>();
    papers.forEach(
        (deed, plain) -> {
          byte[] sealed = DeedInbox.seal(topology().keyring(), deed, plain);
          deeds.add(new Statement(self, deed.generation(), new Statement.Conveyed(deed, sealed)));
        });
    issue(deeds, contents());
  }

  /**
   * Refuses an order that other parties would take only in part. They judge each statement by what
   * those before it have left of its issuer's authority and keys.
   */
  void requireWhole(List<Statement.Body> bodies) {
    for (Statement.Body body : bodies.subList(0, Math.max(0, bodies.size() - 1))) {
      if (body instanceof Statement.Terms(String name, Party party)
          && name.equals(self)
          && topology().party(self).authority()
          && (party == null || !party.authority())) {
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            "this order would end the authority of "
                + self
                + " before its other changes. Put `authority = true` in its entry; to end its"
                + " authority, give that entry in an order of its own");
      }
      if (body instanceof Statement.Keys(String name, List<String> keys)
          && name.equals(self)
          && !keys.containsAll(ownKeys())) {
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            "this order would take a key from "
                + self
                + " before its other changes. Give its entry in an order of its own");
      }
    }
  }

  /**
   * Takes the entries, the deeds and the plan that are newer in an export, and then overrules. The
   * statements that made them may be signed with a key that has since been retired.
   */
  void catchUp(List<Statement.Body> bodies, Federation export) {
    requireNotAnothers(export);
    Draft draft = new Draft(contents().federation().withTitles(export.titles()));
    List<Statement.Body> newer = Amendments.newer(draft.federation(), export);
    newer.forEach(body -> draft.apply(body, export.version(body.subject())));
    Contents next = amended(contents(), draft);
    if (!export.contacts().isEmpty()) { // only a whole export shows who was removed
      next = next.with(Amendments.withRemains(next.federation(), export));
    }
    overrule(next, bodies, export);
    newer.forEach(body -> store.put(provisional(body.subject()), new byte[0]));
  }

  /**
   * The key that marks a subject as taken from an export. An export is what its island made of the
   * statements, so the statement of that very version still replaces it.
   */
  private static byte[] provisional(String subject) {
    return Keyspace.DIRECTORY.key(8).text(subject).toBytes();
  }

  /**
   * After a founding from an export, lets the statement of its plan add the contacts that it left
   * out. A plan that an operator has added to is kept.
   */
  void expectFullPlan() {
    if (federation().version(Statement.PLAN) > 0) {
      store.put(provisional(Statement.PLAN), ONLY_TO_ADD);
    }
  }

  private boolean replacesExport(Statement.Body body) {
    byte[] mark = store.get(provisional(body.subject()));
    return mark != null
        && (!Arrays.equals(mark, ONLY_TO_ADD)
            || (body instanceof Statement.Contacts(List<Contact> plan)
                && new HashSet<>(PlanChanges.withPlan(stated(), plan, body.versionIn(latest())))
                    .containsAll(stated().contacts())));
  }

  private void confirm(String subject) {
    if (store.get(provisional(subject)) != null) {
      store.delete(provisional(subject));
    }
  }

  /** Takes a briefing's part of the federation. The excerpt is null if nothing is now left out. */
  void learn(
      String authority, Aside.Briefing briefing, Function<Federation, @Nullable Excerpt> excerpt) {
    Federation learnt = Learning.merge(contents().federation(), briefing);
    Federation merged = learnt.withExcerpt(excerpt.apply(learnt));
    boolean sameKeys = merged.version(Statement.Keys.subjectOf(self)) == keysVersion(self);
    save(requireSelf(new Contents(merged, contents().privateKeys(), sameKeys ? switchedAt() : 0)));
    clearAlarms(authority);
  }

  /** Says, once, that the excerpt has ended, and that statements were passed over because of it. */
  boolean takeNeedToReread() {
    boolean needed = federation().excerpt() == null && store.get(PASSED_OVER) != null;
    if (needed) {
      store.delete(PASSED_OVER);
    }
    return needed;
  }

  /** Takes the deeds and offers that are newer in an export. */
  void takeTitles(Federation export) {
    Contents next = withTitles(contents(), export.titles());
    if (!next.equals(contents())) {
      save(next);
    }
  }

  private static Contents withTitles(Contents before, List<Title> titles) {
    return before.with(before.federation().withTitles(titles));
  }

  /**
   * An operator's change that goes no further, and moves nothing. A later statement replaces it.
   */
  void overrule(List<Statement.Body> bodies, Federation source) {
    overrule(contents(), bodies, source);
  }

  private void overrule(Contents before, List<Statement.Body> bodies, Federation source) {
    Draft draft = new Draft(before.federation());
    bodies.forEach(body -> draft.overrule(body, source.version(body.subject())));
    Contents next = amended(before, draft);
    List<Title> unmoved =
        Conveyancing.unmoved(
            Amendments.settled(before.federation()), Amendments.settled(next.federation()));
    save(requireSelf(withTitles(next, unmoved)));
    bodies.forEach(body -> confirm(body.subject()));
    if (bodies.stream().anyMatch(Statement.Contacts.class::isInstance)) {
      store.put(LOCAL_PLAN, new byte[0]);
    }
    // Every neighbour sends its statements again, and they are judged anew.
    lacking.keySet().forEach(neighbour -> alarms.clear(REJECTED, neighbour));
    lacking.clear();
  }

  /** Lists a new key after our others. */
  void announceKey(String privateKey) {
    List<String> held = heldWith(Stream.of(privateKey));
    stateKeys(Stream.concat(ownKeys().stream(), Stream.of(publicText(privateKey))).toList(), held);
  }

  void switchKey(long now) {
    save(new Contents(contents().federation(), contents().privateKeys(), Math.max(1, now)));
  }

  /** Lists only our newest key, and forgets the others. */
  void retireKeys() {
    String newest = ownKeys().getLast();
    stateKeys(
        List.of(newest),
        contents().privateKeys().stream().filter(key -> publicText(key).equals(newest)).toList());
  }

  /** Takes what a neighbour passes on, which may hold anything. Returns what changed anything. */
  List<Statement.Body> accept(String neighbour, List<Statement.Signed> statements) {
    List<Statement.Body> news = new ArrayList<>();
    for (Statement.Signed signed : statements) {
      attempt(neighbour, () -> accept(neighbour, signed, news));
    }
    saveTaken();
    return news;
  }

  /** Runs a step on what a neighbour has sent, and raises an alarm if that cannot stand. */
  void attempt(String neighbour, Runnable step) {
    rejection(step).ifPresent(cause -> alarms.raise(REJECTED, neighbour, cause));
  }

  private void accept(String neighbour, Statement.Signed signed, List<Statement.Body> news) {
    Statement statement = signed.read();
    boolean outbids = log.isOutbidBy(statement, signed);
    boolean logged = !outbids && log.covers(statement.logSubject(), statement.version());
    // Some of several parts may have been rejected, and are judged anew.
    if (logged && statement.parts().size() == 1 && isKnown(statement).test(latest())) {
      return;
    }
    if (passesOver(neighbour, statement.issuer())) {
      return;
    }
    if (Stream.of(self, statement.issuer()).anyMatch(this::isAheadOfKeyring)) {
      saveTaken();
    }
    Federation before = briefings.hasAccounts() ? stated() : null;
    String fault = fault(statement, signed);
    int newsBefore = news.size();
    List<String> rejections = new ArrayList<>();
    for (Statement part : statement.parts()) {
      rejection(() -> take(neighbour, part, fault, outbids, news)).ifPresent(rejections::add);
    }
    if (news.size() > newsBefore) {
      clearAlarms(neighbour);
    }
    rejections.forEach(cause -> alarms.raise(REJECTED, neighbour, cause));
    boolean rival = statement.body() instanceof Statement.Transfer && news.size() > newsBefore;
    // Even if we had it from a file, those behind us may not have.
    if (rejections.size() < statement.parts().size() && fault == null && (!logged || rival)) {
      Audience audience =
          before == null
              ? Audience.ALL
              : briefings.prepare(before, stated(), List.of(statement)).apply(statement);
      log.append(statement, signed, audience);
    }
  }

  /** Whether the keyring lacks a change to the party's keys. Only a save renews it. */
  private boolean isAheadOfKeyring(String name) {
    return !keysOf(latest(), name).equals(keysOf(federation(), name));
  }

  private static List<String> keysOf(Register federation, String name) {
    Party party = federation.party(name);
    return party == null ? List.of() : party.keys();
  }

  /** A neighbour may not know yet that this site holds an excerpt, and send it everything. */
  private boolean passesOver(String neighbour, String party) {
    Register known = latest();
    boolean beyond = known.excerpt() != null && known.party(party) == null;
    if (beyond && !neighbour.equals(FleetIndex.hubOf(stated(), self))) {
      store.put(PASSED_OVER, new byte[0]);
    }
    return beyond;
  }

  private boolean isRemoved(String party) {
    Register known = latest();
    return known.party(party) == null && new Statement.Terms(party, null).versionIn(known) > 0;
  }

  /** Throws if the statement is news and cannot stand. */
  private void take(
      String neighbour,
      Statement statement,
      @Nullable String fault,
      boolean outbids,
      List<Statement.Body> news) {
    Statement.Body body = statement.body();
    if (body instanceof Statement.Keys keys
        && (isRemoved(keys.name()) || passesOver(neighbour, keys.name()))) {
      return;
    }
    Predicate<Register> isKnown = isKnown(statement);
    boolean replaces =
        statement.version() == body.versionIn(latest())
            && fault == null
            && (outbids || replacesExport(body));
    if (isKnown.test(latest()) && !replaces) {
      if (fault == null
          && body instanceof Statement.Conveyed conveyed
          && conveyed.deed().equals(draft().deedAt(conveyed.deed().suffix()))) {
        takePapers(statement.issuer(), conveyed, true);
      }
      return;
    }
    if (fault != null) {
      var subjects = lacking.computeIfAbsent(neighbour, _ -> new HashMap<>());
      if (subjects.size() < Amendments.MAX_PARTIES) {
        subjects.put(body.subject(), isKnown);
      }
      throw new Refusal(Refusal.Reason.FORBIDDEN, "'" + body.subject() + "' " + fault);
    }
    if (Statement.partiesOf(body.subject()).equals(List.of(self))) {
      requireSelf(
          contents().with(new Draft(stated()).apply(body, statement.version()).federation()));
    }
    Deed held =
        body instanceof Statement.Conveyed conveyed
            ? draft().deedOf(conveyed.deed().suffix())
            : null;
    draft().apply(body, statement.version());
    // Papers are believed only from the island that held the suffix here.
    if (body instanceof Statement.Conveyed conveyed) {
      takePapers(
          statement.issuer(), conveyed, held != null && statement.issuer().equals(held.holder()));
    }
    confirm(body.subject());
    news.add(body);
  }

  /** Runs a step on a neighbour's statement, and gives why that cannot stand, if it cannot. */
  private static Optional<String> rejection(Runnable step) {
    try {
      step.run();
      return Optional.empty();
    } catch (UncheckedIOException e) {
      throw e; // our own disk, and not the statement
    } catch (RuntimeException e) {
      return Optional.of("it passed on a statement that cannot stand: " + e.getMessage());
    }
  }

  /**
   * Whether the statement is an authority's, and cannot change how an authority's next is judged.
   */
  private boolean isRoutine(Statement statement) {
    return isAuthority(statement.issuer())
        && statement.parts().stream()
            .allMatch(
                part ->
                    switch (part.body()) {
                      case Statement.Linked _ -> true;
                      case Statement.Keys keys -> !isAuthority(keys.name());
                      case Statement.Terms(String name, Party party) ->
                          !isAuthority(name) && (party == null || !party.authority());
                      default -> false;
                    });
  }

  boolean isAuthority(String name) {
    Party party = federation().party(name);
    return party != null && party.authority();
  }

  private Register latest() {
    return unsaved != null ? unsaved : contents().federation();
  }

  /** As {@link #latest}, for a reader of all of it. */
  private Federation stated() {
    return unsaved != null ? unsaved.federation() : contents().federation();
  }

  private Draft draft() {
    if (unsaved == null) {
      unsaved = new Draft(contents().federation());
    }
    return unsaved;
  }

  @SuppressWarnings("ReferenceEquality") // a draft that took nothing gives what it was made from
  private void saveTaken() {
    Draft taken = unsaved;
    unsaved = null;
    if (taken != null && taken.federation() != contents().federation()) {
      save(amended(contents(), taken));
    }
  }

  private static Predicate<Register> isKnown(Statement statement) {
    if (statement.body() instanceof Statement.Conveyed conveyed) {
      return new Statement.Conveyed(conveyed.deed(), new byte[0])::isKnownTo;
    }
    if (statement.body() instanceof Statement.Offered offered) {
      return offered::isKnownTo;
    }
    long version = statement.version();
    if (statement.body() instanceof Statement.Linked link) {
      Statement.Linked bare = link.ended();
      return federation -> version <= bare.versionIn(federation);
    }
    String subject = statement.body().subject();
    return federation -> version <= federation.version(subject);
  }

  private void takePapers(String issuer, Statement.Conveyed conveyed, boolean believed) {
    if (conveyed.deed().holder().equals(self) && conveyed.deed().giver().equals(issuer)) {
      inbox.put(topology().keyring(), conveyed, believed);
    }
  }

  /** A neighbour's alarm lasts while what it passed on is newer than what is known here. */
  private void clearAlarms(String heard) {
    lacking.putIfAbsent(heard, new HashMap<>());
    lacking.forEach(
        (neighbour, subjects) -> {
          subjects.values().removeIf(isKnown -> isKnown.test(latest()));
          if (subjects.isEmpty()) {
            alarms.clear(REJECTED, neighbour);
          }
        });
    lacking.values().removeIf(Map::isEmpty);
  }

  private @Nullable String fault(Statement statement, Statement.Signed signed) {
    Party issuer = latest().party(statement.issuer());
    String subject = statement.body().subject();
    if (issuer == null || !signed.isBy(issuer.name(), topology().keyring())) {
      return "is not signed with a key that is listed here for " + statement.issuer();
    }
    if (issuer.authority()) {
      return null;
    }
    if (statement.body() instanceof Statement.Conveyed conveyed) {
      if (conveyed.papers().length > DeedInbox.MAX_SEALED_BYTES
          || log.isFull(statement.logSubject())) {
        return "is too large, or is one too many";
      }
      // A deed that has been overtaken changes nothing here, and is only passed on.
      return conveyed.isKnownTo(latest())
          ? null
          : Conveyancing.fault(draft(), issuer.name(), conveyed.deed());
    }
    if (!(statement.body() instanceof Statement.Keys keys && keys.name().equals(issuer.name()))) {
      return "is stated by " + issuer.name() + ", which is no authority";
    }
    // So that an authority, whose versions are times, can always outbid a stolen key.
    return statement.version() > latest().version(subject) + 1 || log.isFull(subject)
        ? "skips a version, or is one too many"
        : null;
  }

  private void stateKeys(List<String> listed, List<String> held) {
    if (log.isFull(Statement.Keys.subjectOf(self))) {
      throw new Refusal(
          Refusal.Reason.TOO_MANY,
          "a party's keys may change " + StatementLog.MAX_PER_SUBJECT + " times");
    }
    issue(
        List.of(new Statement(self, keysVersion(self) + 1, new Statement.Keys(self, listed))),
        new Contents(contents().federation(), held, 0));
  }

  /** Signs with the keys as they were, which is how others know us. */
  private void issue(List<Statement> statements, Contents before) {
    Contents next = requireSelf(amended(before, statements));
    List<Statement> joined = joined(statements);
    var audiences = briefings.prepare(before.federation(), next.federation(), joined);
    for (Statement statement : joined) {
      log.append(statement, statement.sign(topology().keyring()), audiences.apply(statement));
    }
    save(next);
  }

  /**
   * A run of routine statements of one version shares its signatures. So does a run of offers, if
   * they are many.
   */
  private List<Statement> joined(List<Statement> statements) {
    boolean manyOffers =
        statements.stream().filter(this::isOfferToUnbriefed).count() > Statement.Several.MAX_PARTS;
    List<List<Statement>> runs = new ArrayList<>();
    for (Statement next : statements) {
      List<Statement> run = runs.isEmpty() ? List.of() : runs.getLast();
      if (run.isEmpty()
          || run.size() == Statement.Several.MAX_PARTS
          || run.getFirst().version() != next.version()
          || !((isRoutine(run.getFirst()) && isRoutine(next))
              || (manyOffers && isOfferToUnbriefed(run.getFirst()) && isOfferToUnbriefed(next)))) {
        runs.add(new ArrayList<>());
      }
      runs.getLast().add(next);
    }
    return runs.stream().map(Statement::of).toList();
  }

  /** A briefed site is sent its offer only as a statement of its own. */
  private boolean isOfferToUnbriefed(Statement statement) {
    return statement.body() instanceof Statement.Offered offered
        && !briefings.isBriefed(offered.offer().taker());
  }

  private Contents amended(Contents before, List<Statement> statements) {
    Draft draft = new Draft(before.federation());
    for (Statement statement : statements) {
      draft.requireFreeSuffixes(statement.body());
      draft.apply(statement.body(), statement.version());
    }
    return amended(before, draft);
  }

  private Contents amended(Contents before, Draft draft) {
    return new Contents(
        draft.federation(),
        before.privateKeys(),
        draft.hasStatedKeysOf(self) ? 0 : before.switchedAt());
  }

  private Contents requireSelf(Contents contents) {
    Party party = contents.federation().party(self);
    if (party == null
        || contents.privateKeys().stream()
            .noneMatch(key -> party.keys().contains(publicText(key)))) {
      throw new Refusal(
          Refusal.Reason.INVALID,
          "the federation must list " + self + ", with a key that it holds");
    }
    return contents;
  }

  private void save(Contents next) {
    Contents contents = next.with(RetiredNumbers.withRows(store, next.federation()));
    if (isFounded()) {
      RetiredKeys.record(store, contents().federation(), contents.federation());
    }
    store.put(KEY, Cbor.encodeLarge(contents));
    known = index(contents);
    changed.run();
  }

  private Known index(Contents contents) {
    Federation stated = contents.federation();
    Map<String, List<String>> keys =
        stated.parties().stream().collect(Collectors.toMap(Party::name, Party::keys));
    Federation inForce = Amendments.inForce(stated);
    List<Contact> contacts = inForce.contacts();
    Known before = known;
    Routes routes =
        before != null && before.topology().federation().contacts().equals(contacts)
            ? before.topology().routes()
            : new Routes(contacts);
    List<PartyKey> own = contents.privateKeys().stream().map(this::key).toList();
    Keyring keyring =
        new Keyring(self, own, keys, contents.switchedAt() != 0, RetiredKeys.load(store).ids());
    if (before != null) {
      keyring.reuseAgreements(before.topology().keyring());
    }
    return new Known(contents, new Topology(inForce, routes, keyring));
  }

  private Contents contents() {
    return requireNonNull(known).contents();
  }

  private PartyKey key(String privateText) {
    return parsed.computeIfAbsent(privateText, text -> PartyKey.parse(curves, text));
  }

  private String publicText(String privateText) {
    return key(privateText).publicKey().text();
  }
}
