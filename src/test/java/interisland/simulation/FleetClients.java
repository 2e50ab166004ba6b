package interisland.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.origin.update.Transaction;
import interisland.ticket.Question;
import interisland.ticket.Requester;
import interisland.ticket.TicketReader;
import interisland.zone.Zone;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import interisland.zone.lookup.Answer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.xbill.DNS.Type;

/** The hosts of a {@link Fleet}. They know every version of every zone, and check each answer. */
final class FleetClients {
  private static final Requester REQUESTER = TicketHolders.REQUESTERS.getFirst();

  /** For each host of a zone, its record from each serial on. */
  private static final class History {
    final List<NavigableMap<Integer, Rr>> hosts = new ArrayList<>();
    int serial = 1;
  }

  private record Asked(Machine machine, Name apex, int host) {
    Question question() {
      return new Question(Name.of("h" + host + "." + apex), Type.A, false);
    }
  }

  private record Shown(Site site, Name apex) {}

  long answers;
  long tickets;

  private final Map<Name, History> zones = new HashMap<>();
  private final Map<Shown, Integer> serials = new HashMap<>();
  private final Map<Site, Map<String, Asked>> pending = new HashMap<>();
  private final Map<Site, Integer> calls = new HashMap<>();
  private final Map<Site, Long> readTo = new HashMap<>();

  Zone found(Name apex, int names, RandomGenerator random) {
    History history = new History();
    zones.put(apex, history);
    String head = "@ 300 IN SOA ns.@ root.@ 1 60 60 60 60\n@ 300 IN NS ns.@\n";
    StringBuilder text = new StringBuilder(head.replace("@", apex.toString()));
    for (int host = 0; host < names; host++) {
      String line = record(apex, host, 1, random);
      text.append(line).append('\n');
      history.hosts.add(new TreeMap<>(Map.of(1, RecordText.parse(line))));
    }
    return ZoneFiles.parse(text.toString(), apex.toString());
  }

  private static String record(Name apex, int host, int serial, RandomGenerator random) {
    return "h%d.%s 300 IN A %d.%d.%d.%d"
        .formatted(
            host, apex, serial >> 8 & 255, serial & 255, random.nextInt(256), random.nextInt(256));
  }

  /** The caller must see them saved, in this order. */
  List<Transaction> edits(Name apex, int count, RandomGenerator random) {
    History history = history(apex);
    List<Transaction> edits = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int host = anyHost(apex, random);
      NavigableMap<Integer, Rr> versions = history.hosts.get(host);
      Rr old = requireNonNull(versions.lastEntry()).getValue();
      Rr next = RecordText.parse(record(apex, host, ++history.serial, random));
      versions.put(history.serial, next);
      edits.add(new Transaction(apex, List.of(old), List.of(next)));
    }
    return edits;
  }

  /** A few hosts are far busier than the rest. */
  int anyHost(Name apex, RandomGenerator random) {
    return (int) Math.pow(history(apex).hosts.size() + 1, random.nextDouble()) - 1;
  }

  boolean isCurrent(Machine machine, Name apex) {
    Zone zone = machine.gateway().island().state().view().zones().get(apex);
    return zone != null
        && zone.whole()
        && Serials.of(requireNonNull(zone.soa())) == history(apex).serial;
  }

  /** Whether every lookup at the site has had its answer. */
  boolean isAnswered(Site site) {
    return calls.getOrDefault(site, 0) == 0 && pending(site).isEmpty();
  }

  /** Looks a host up. A miss takes a ticket, whose answer must come once in the inbox. */
  void ask(Machine machine, Name apex, int host) {
    Asked asked = new Asked(machine, apex, host);
    Question question = asked.question();
    call(
        machine,
        machine.gateway().fence().read(),
        view -> {
          Answer answer = Hosts.lookUp(machine, view.zones(), question);
          if (answer.status() == Answer.Status.MISS) {
            var desk = machine.gateway().desk();
            call(
                machine,
                desk.issue(REQUESTER, question.name(), Type.A, false),
                ticket -> hold(ticket.id(), asked));
          } else {
            judge(asked, answer);
          }
        });
  }

  private void hold(String id, Asked asked) {
    boolean reading = !pending(asked.machine.site).isEmpty();
    pending(asked.machine.site).put(id, asked);
    if (!reading) {
      readInbox(asked.machine);
    }
  }

  private void readInbox(Machine machine) {
    Site site = machine.site;
    var place = new TicketReader.Place(readTo.getOrDefault(site, 0L), OptionalLong.empty());
    call(
        machine,
        machine.gateway().counter().inbox(REQUESTER, place, 30_000, () -> true),
        page -> {
          for (TicketReader.Slip slip : page.slips()) {
            assertThat(slip.seq()).isEqualTo(readTo.merge(site, 1L, Long::sum));
            Asked asked = requireNonNull(pending(site).remove(slip.id()), "an answer came twice");
            judge(asked, Hosts.lookUp(machine, page.zones(), asked.question()));
            tickets++;
          }
          if (!pending(site).isEmpty()) {
            readInbox(machine);
          }
        });
  }

  private void judge(Asked asked, Answer answer) {
    assertThat(answer.status()).as("%s", asked).isEqualTo(Answer.Status.OK);
    int serial = answer.zones().getFirst().serial();
    History history = history(asked.apex);
    Shown shown = new Shown(asked.machine.site, asked.apex);
    assertThat(serial).as("%s", asked).isBetween(serials.getOrDefault(shown, 1), history.serial);
    serials.put(shown, serial);
    Rr right = requireNonNull(history.hosts.get(asked.host).floorEntry(serial)).getValue();
    assertThat(answer.records()).as("%s", asked).containsExactly(right);
    answers++;
  }

  /** Takes the result outside the node, so that a failure ends the run. */
  private <T> void call(Machine machine, CompletableFuture<T> result, Consumer<T> then) {
    calls.merge(machine.site, 1, Integer::sum);
    Runnable take =
        () -> {
          calls.merge(machine.site, -1, Integer::sum);
          then.accept(result.join());
        };
    var _ = result.whenComplete((_, _) -> machine.site.world.outside.execute(take));
  }

  private Map<String, Asked> pending(Site site) {
    return pending.computeIfAbsent(site, _ -> new HashMap<>());
  }

  private History history(Name apex) {
    return requireNonNull(zones.get(apex));
  }
}
