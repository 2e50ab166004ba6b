package interisland.dtn.directory;

import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The plan as statements. It is stated whole, and then amended link by link. For each link the
 * later of the two stands, so parties agree in whatever order they hear.
 */
final class PlanChanges {
  /** A plan with no more contacts than this costs about one packet, and is always stated whole. */
  static final int FEW_CONTACTS = 32;

  private PlanChanges() {}

  /**
   * The links that differ. It is the whole plan if most do, and also if none does, so that stating
   * a plan again ends every party's local changes.
   */
  static List<Statement.Body> between(List<Contact> before, List<Contact> after) {
    Map<String, Statement.Linked> old = links(before);
    Map<String, Statement.Linked> next = eachLink(before, after);
    List<Statement.Body> changed =
        next.values().stream()
            .filter(link -> !link.equals(old.get(link.subject())))
            .map(Statement.Body.class::cast)
            .toList();
    int unchanged = next.size() - changed.size();
    return after.size() <= FEW_CONTACTS || changed.isEmpty() || 2 * unchanged < old.size()
        ? List.of(new Statement.Contacts(after))
        : changed;
  }

  /** By subject, every link of either plan as the later one has it. */
  static Map<String, Statement.Linked> eachLink(List<Contact> before, List<Contact> after) {
    Map<String, Statement.Linked> next = links(after);
    links(before).forEach((subject, link) -> next.putIfAbsent(subject, link.ended()));
    return next;
  }

  /**
   * The ends of the links that an order would leave in the plan for a party which it removes, or
   * which is absent until it adds it. They would else come into force for a party of that name.
   */
  static List<Statement.Body> orphanedBy(List<Statement.Body> order, Federation stated) {
    Set<String> absent = new HashSet<>();
    for (Statement.Body body : order) {
      if (body instanceof Statement.Terms(String name, Party party)
          && (party == null || stated.party(name) == null)) {
        absent.add(name);
      }
    }
    Map<String, Statement.Linked> links =
        links(
            stated.contacts().stream()
                .filter(each -> absent.contains(each.from()) || absent.contains(each.to()))
                .toList());
    order.forEach(body -> links.remove(body.subject()));
    return links.values().stream().<Statement.Body>map(Statement.Linked::ended).toList();
  }

  /** By subject, in the order of their first contacts. */
  static Map<String, Statement.Linked> links(List<Contact> contacts) {
    return contacts.stream()
        .collect(
            Collectors.groupingBy(
                Statement.Linked::subjectOf,
                LinkedHashMap::new,
                Collectors.collectingAndThen(
                    Collectors.toList(),
                    its -> new Statement.Linked(Statement.Linked.subjectOf(its.getFirst()), its))));
  }

  /** The links that have been stated since the whole plan was, as they are now. */
  static List<Statement.Linked> amendments(Federation federation) {
    Map<String, Statement.Linked> links = links(federation.contacts());
    return linksAfter(federation, federation.version(Statement.PLAN)).stream()
        .map(subject -> links.getOrDefault(subject, new Statement.Linked(subject, List.of())))
        .toList();
  }

  /** The version of the last change to any part of the plan. */
  static long newest(Federation federation) {
    long newest = federation.version(Statement.PLAN);
    for (var each : federation.versions().entrySet()) {
      if (Statement.Linked.isSubject(each.getKey())) {
        newest = Math.max(newest, each.getValue());
      }
    }
    return newest;
  }

  /** The contacts once a whole plan of this version is taken. Links that are newer stay. */
  static List<Contact> withPlan(Federation before, List<Contact> plan, long version) {
    Set<String> newer = linksAfter(before, version);
    Predicate<Contact> stays = each -> newer.contains(Statement.Linked.subjectOf(each));
    return Stream.concat(
            plan.stream().filter(stays.negate()), before.contacts().stream().filter(stays))
        .toList();
  }

  private static Set<String> linksAfter(Federation federation, long version) {
    return federation.versions().entrySet().stream()
        .filter(each -> each.getValue() > version && Statement.Linked.isSubject(each.getKey()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
