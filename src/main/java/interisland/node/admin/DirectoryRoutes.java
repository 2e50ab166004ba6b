package interisland.node.admin;

import interisland.base.codec.Json;
import interisland.base.health.Refusal;
import interisland.cluster.state.Timekeeper;
import interisland.cluster.state.Views;
import interisland.dns.Name;
import interisland.dns.access.Right;
import interisland.dtn.directory.Directory;
import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.Deed;
import interisland.federation.Excerpt;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.Title;
import interisland.federation.plan.Plan;
import interisland.federation.trust.Curves;
import interisland.federation.trust.PartyKey;
import interisland.node.config.Addresses;
import interisland.node.config.Labels;
import interisland.node.gateway.Island;
import interisland.origin.serial.LastShown;
import interisland.replication.feed.FeedStatus;
import interisland.replication.feed.model.FeedCommand;
import interisland.serve.http.Call;
import interisland.serve.http.RouteGroup;
import interisland.serve.http.Router;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import tools.jackson.databind.node.ObjectNode;

/** Parties, keys and the contact plan. */
public final class DirectoryRoutes implements RouteGroup {
  public static final int DEFAULT_DAYS = 30;
  public static final int DEFAULT_CONTACTS = 20;
  private static final int MAX_DAYS = 36_500;

  /** Room for the most contacts and parties, with the longest names and numbers. */
  private static final int MAX_BODY_BYTES = 48 << 20;

  /** Kept history is about this many times its size on the link. */
  private static final int HISTORY_PER_LINK_BYTE = 14;

  /** How many updates a removed site is taken to have made, at most, since this island saw one. */
  private static final int UNSEEN_SERIALS = 1_000_000;

  private final Island island;
  private final Directory directory;
  private final Orders orders;

  public DirectoryRoutes(Island island, Views views) {
    this.island = island;
    this.directory = island.directory();
    this.orders = new Orders(island.state(), views);
  }

  @Override
  public void addTo(Router router) {
    router.get("/v1/plan", this::outlook, "to", "bytes", "days", "limit");
    router.get(
        "/v1/admin/federation", admin(call -> call.json(200, orders.read(directory::federation))));
    router.get("/v1/admin/directory", admin(call -> call.json(200, orders.read(this::status))));
    router.post(
        "/v1/admin/plan",
        order(
            call -> new DirectoryCommand.SetPlan(body(call, true).contacts(), call.flag("local"))),
        "local");
    router.post("/v1/admin/parties/add", order(this::introduction), "replace_keys", "local");
    router.post(
        "/v1/admin/parties/remove",
        order(call -> new DirectoryCommand.Remove(removable(call, "party"), call.flag("local"))),
        "party",
        "accept_loss",
        "local");
    router.get(
        "/v1/admin/sites",
        admin(
            call ->
                call.json(200, orders.read(() -> SiteStatus.of(island, island.feeds().status())))));
    router.post("/v1/admin/sites/add", admin(this::addSite), "address");
    router.post("/v1/admin/sites/remove", admin(this::removeSite), "site", "accept_loss");
    router.post(
        "/v1/admin/keys/rotate",
        order(
            _ ->
                new DirectoryCommand.Rotate(
                    PartyKey.generate(Curves.REAL, new SecureRandom()).privateText())));
    router.post(
        "/v1/admin/keys/retire",
        order(call -> new DirectoryCommand.Retire(call.flag("force"))),
        "force");
    router.post(
        "/v1/admin/clocks/accept",
        admin(
            call -> {
              var _ = orders.give(new Timekeeper.Accept());
              Instant now = Instant.ofEpochMilli(island.state().clock().now());
              call.json(200, Map.of("time", now.toString()));
            }));
  }

  /** Replies with the federation that the site is to start from. */
  private void addSite(Call call) throws IOException {
    String address = Addresses.format(Addresses.parse(call.required("address")));
    Federation entry = body(call, false);
    if (entry.parties().size() != 1) {
      throw Refusal.invalid("the body must have one party");
    }
    directory.requireFormable(entry.parties().getFirst());
    check(
        () ->
            entry.parties().getFirst().suffixes().forEach(island.feeds().giving()::requireGivable));
    var _ =
        orders.give(
            new DirectoryCommand.AddSite(entry.parties().getFirst(), entry.contacts(), address));
    // A suffix under one of ours becomes the site's only with our deed.
    boolean signed;
    do {
      signed = orders.give(new FeedCommand.Convey());
    } while (signed);
    call.json(200, orders.read(() -> directory.excerptOf(entry.parties().getFirst().name())));
  }

  /**
   * A suffix of a removed island comes back closed. This opens those that come to us, unless we
   * could then give out what the site hid.
   */
  private void removeSite(Call call) throws IOException {
    String site = removable(call, "site");
    List<Name> held =
        orders.read(directory::federation).deeds().all().stream()
            .filter(deed -> deed.holder().equals(site))
            .map(Deed::suffix)
            .toList();
    var _ = orders.give(new DirectoryCommand.Remove(site, false));
    List<Name> harmless =
        orders.read(
            () -> closedAmong(held).stream().filter(each -> !mayFetchWithin(each)).toList());
    if (!harmless.isEmpty()) {
      var _ = orders.give(new FeedCommand.Open(harmless));
    }
    ObjectNode reply = Json.MAPPER.valueToTree(orders.read(directory::status));
    call.json(200, reply.putPOJO("closed", orders.read(() -> closedAmong(held))));
  }

  /** The party that a parameter names, unless its removal would lose more than the call accepts. */
  private String removable(Call call, String parameter) {
    String party = call.required(parameter);
    if (!call.flag("accept_loss") && !call.flag("local")) {
      try {
        check(() -> island.feeds().retirement().requireDispensable(party));
      } catch (Refusal needed) {
        var _ = orders.give(new FeedCommand.AskGiver(party));
        throw needed;
      }
    }
    return party;
  }

  private void check(Runnable onStateLoop) {
    var _ =
        orders.read(
            () -> {
              onStateLoop.run();
              return true;
            });
  }

  private ObjectNode status() {
    ObjectNode status = Json.MAPPER.valueToTree(directory.status());
    ObjectNode serials = status.putObject("first_serials");
    for (Deed deed : directory.federation().deeds().all()) {
      if (deed.generation() > 0 && deed.giver().equals(Deed.NOBODY)) {
        serials.put(deed.suffix().toString(), firstSerial(deed.suffix()));
      }
    }
    return status;
  }

  /**
   * Where a new site's zone begins, if a removed party had its suffix. Other islands may have seen
   * later serials than this one. If this one saw none, the date in minutes rises from site to site.
   */
  private long firstSerial(Name suffix) {
    LastShown last = LastShown.read(island.state().store(), suffix);
    return last == null
        ? Duration.ofMillis(island.state().clock().now()).toMinutes()
        : Integer.toUnsignedLong(last.serial() + UNSEEN_SERIALS);
  }

  private List<Name> closedAmong(List<Name> suffixes) {
    return suffixes.stream().filter(island.suffixes().closed()::contains).toList();
  }

  /**
   * Whether a resolver, primary or catalog could bring names of a suffix here with no further
   * order.
   */
  private boolean mayFetchWithin(Name suffix) {
    return island.outside().standings().stream()
            .map(each -> each.way().apex())
            .anyMatch(apex -> suffix.isWithin(apex) || apex.isWithin(suffix))
        || island.upstream().sources().stream().anyMatch(each -> each.apex().isWithin(suffix))
        || island.upstream().ignoresMemberWithin(suffix);
  }

  private DirectoryCommand introduction(Call call) throws IOException {
    return new DirectoryCommand.Introduce(
        body(call, false), call.flag("replace_keys"), call.flag("local"));
  }

  private interface Reading {
    DirectoryCommand command(Call call) throws IOException;
  }

  private Router.Handler order(Reading reading) {
    return admin(
        call -> {
          var _ = orders.give(reading.command(call));
          call.json(200, orders.read(directory::status));
        });
  }

  private static Router.Handler admin(Router.Handler handler) {
    return call -> {
      call.grant().require(Right.ADMIN);
      handler.handle(call);
    };
  }

  /** Nothing with a field missing may reach the log, where it would stop every node. */
  private static Federation body(Call call, boolean forPlan) throws IOException {
    Federation given = call.read(Federation.class, MAX_BODY_BYTES);
    Federation federation =
        new Federation(
            forPlan ? List.of() : given.parties(),
            forPlan ? given.contacts() : Objects.requireNonNullElse(given.contacts(), List.of()),
            Objects.requireNonNullElse(given.versions(), Map.of()));
    try {
      for (Party party : federation.parties()) {
        var _ =
            List.of(
                Labels.check(party.name()),
                party.kind(),
                List.copyOf(party.suffixes()),
                List.copyOf(party.keys()));
      }
      federation
          .contacts()
          .forEach(contact -> List.of(contact.from(), contact.to()).forEach(Labels::check));
      return new Federation(
          federation.parties(),
          federation.contacts(),
          new TreeMap<>(Map.copyOf(federation.versions())),
          checked(given.titles()),
          given.excerpt() instanceof Excerpt(String site, List<Name> areas)
              ? new Excerpt(Labels.check(site), List.copyOf(areas))
              : null);
    } catch (NullPointerException _) {
      throw new Refusal(
          Refusal.Reason.INVALID,
          "the body lacks a field; it has the form that GET /v1/admin/federation gives");
    }
  }

  private static List<Title> checked(List<Title> titles) {
    if (!titles.stream().allMatch(Title::isValid)) {
      throw new Refusal(Refusal.Reason.INVALID, "a suffix's deed or offers are not valid");
    }
    return titles;
  }

  private void outlook(Call call) throws IOException {
    call.requireNetworkOrToken();
    long days =
        call.parameter("days").isPresent() ? Math.min(call.count("days"), MAX_DAYS) : DEFAULT_DAYS;
    long limit =
        call.parameter("limit").isPresent()
            ? Math.min(call.count("limit"), Plan.MAX_TIMELINE_WINDOWS)
            : DEFAULT_CONTACTS;
    SortedMap<String, Long> backlogs = backlogs();
    if (call.parameter("bytes").isPresent()) {
      backlogs.replaceAll((_, _) -> call.count("bytes"));
    }
    call.parameter("to")
        .ifPresent(
            to -> {
              if (!backlogs.containsKey(to)) {
                throw new Refusal(
                    Refusal.Reason.NOT_FOUND, to + " is no other island of the federation");
              }
              backlogs.keySet().retainAll(Set.of(to));
            });
    call.json(
        200,
        PlanOutlook.of(
            directory.routes(),
            island.state().island(),
            island.state().clock().now(),
            Duration.ofDays(days).toMillis(),
            (int) limit,
            backlogs));
  }

  /** An estimate, in link bytes, of the history that each island has not acknowledged. */
  private SortedMap<String, Long> backlogs() {
    SortedMap<String, Long> backlogs = new TreeMap<>();
    FeedStatus feeds = orders.read(island.feeds()::status);
    directory.federation().parties().stream()
        .filter(
            party ->
                party.kind() == Party.Kind.ISLAND && !party.name().equals(island.state().island()))
        .forEach(party -> backlogs.put(party.name(), 0L));
    feeds
        .subscribers()
        .forEach(
            each ->
                backlogs.merge(
                    each.island(),
                    Math.ceilDiv(each.backlogBytes(), HISTORY_PER_LINK_BYTE),
                    Long::sum));
    return backlogs;
  }
}
