package interisland.simulation;

import interisland.node.gateway.Gateway;
import interisland.ticket.Question;
import interisland.ticket.Requester;
import interisland.zone.Zones;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** One island's clients. They ask any of its machines, over DNS or as the HTTP interface does. */
final class Hosts {
  final Site site;
  final Answers answers;
  final Bars bars;
  final Availability availability;
  final TicketHolders holders;
  long timed;
  BooleanSupplier awaitsResume = () -> false;
  BooleanSupplier inDoubt = () -> false;
  private final Workload workload;
  private final Referee referee;
  private final RandomGenerator random;
  private final List<ZoneModel> own;
  private final Model model;

  Hosts(Site site, Layout layout, Referee referee, LongSupplier clockErrorMs) {
    this.site = site;
    this.referee = referee;
    workload = layout.workload;
    model = layout.model;
    random = site.world.random;
    own = model.zones.stream().filter(zone -> zone.origin.equals(site.name())).toList();
    answers = new Answers(site, model, referee, clockErrorMs);
    bars = new Bars(site, model, referee);
    availability = new Availability(site);
    holders = new TicketHolders(site, answers, referee);
  }

  void act() {
    Machine machine = workload.pick(site.machines());
    if (!machine.isUp()) {
      return;
    }
    switch (random.nextInt(12)) {
      case 0, 1 -> askLocal(machine);
      case 2 -> holders.readInbox(machine, workload.pick(TicketHolders.REQUESTERS));
      case 3 -> holders.fetchAny(machine);
      case 4 ->
          ask(
              machine,
              new Question(
                  Workload.below(Workload.UNSURE, workload.pick(model.zones).apex), Type.A, true),
              0);
      default ->
          ask(
              machine,
              new Question(
                  workload.anyName(),
                  workload.pick(List.of(Type.A, Type.A, Type.A, Type.TXT, Type.CNAME)),
                  false),
              random.nextInt(3));
    }
  }

  /** Asks every machine at once, just as one of them has built a new view of the zone. */
  void race(ZoneModel zone) {
    for (Machine machine : site.machines()) {
      if (machine.isUp()) {
        ask(machine, new Question(workload.host(zone.apex), Type.A, false), 1);
      }
    }
  }

  private void askLocal(Machine machine) {
    askLocal(machine, () -> availability.obliges(machine));
  }

  /**
   * Asks for one of the island's own names, which a machine that is obliged must answer in time.
   * Until `resume` that name is a miss, which a full disk may refuse, but just as promptly. So is
   * an absent name while the island may have forgotten a first site.
   */
  void askLocal(Machine machine, BooleanSupplier obliged) {
    ZoneModel zone = workload.pick(own);
    Question question = new Question(workload.host(zone.apex), Type.A, false);
    List<Reply> got = new ArrayList<>();
    boolean shut = awaitsResume.getAsBoolean();
    boolean doubts = inDoubt.getAsBoolean();
    ZoneModel.Version oldest = answers.oldestAllowed(zone);
    AtomicBoolean refusedByDisk = new AtomicBoolean();
    askDns(
        machine, question, got::add, () -> refusedByDisk.set(availability.lacksOnlyRoom(machine)));
    site.world.outside.schedule(
        Availability.DEADLINE_MS,
        () -> {
          if (obliged.getAsBoolean()) {
            timed++;
            boolean mayMiss = shut || (doubts && zone.hasLacked(question.name(), oldest));
            referee.require(
                got.isEmpty()
                    ? mayMiss && refusedByDisk.get()
                    : mayMiss || got.getFirst().status() != Answer.Status.MISS,
                Invariant.P5_LOCAL_NAMES_AT_ONCE,
                () -> machine + " did not answer " + question + " in time");
          }
        });
  }

  /** An answer is followed at once by the same question to another machine, so many times. */
  void ask(Machine machine, Question question, int again) {
    Consumer<Reply> then =
        _ -> {
          Machine next = workload.pick(site.machines());
          if (again > 0 && next.isUp()) {
            ask(next, question, again - 1);
          }
        };
    if (question.confirm() || random.nextBoolean()) {
      askHttp(machine, question, then);
    } else {
      askDns(machine, question, then, () -> {});
    }
  }

  private void askDns(Machine machine, Question question, Consumer<Reply> then, Runnable refused) {
    Message query = new Message(1);
    query.getHeader().setFlag(Flags.RD);
    query.addRecord(
        org.xbill.DNS.Record.newRecord(question.name().toDnsjava(), question.type(), DClass.IN),
        Section.QUESTION);
    query.addRecord(new OPTRecord(1232, 0, 0), Section.ADDITIONAL);
    Requester requester = new Requester(workload.pick(TicketHolders.REQUESTERS).address(), null);
    Answers.Before before = answers.begin();
    var wire =
        machine
            .gateway()
            .answerer()
            .answer(query.toWire(), requester.address(), random.nextInt(4) == 0);
    referee.expect(
        machine,
        wire,
        bytes ->
            Reply.ofDns(bytes)
                .ifPresentOrElse(
                    reply -> {
                      answers.judge(machine, before, question, reply);
                      if (reply.status() == Answer.Status.MISS) {
                        holders.issued(requester, question, reply.ticket());
                      }
                      then.accept(reply);
                    },
                    refused));
  }

  private void askHttp(Machine machine, Question question, Consumer<Reply> then) {
    Gateway gateway = machine.gateway();
    Answers.Before before = answers.begin();
    referee.expect(
        machine,
        gateway.fence().read(),
        view -> {
          Answer answer = lookUp(machine, view.zones(), question);
          if (question.isMissedBy(answer, site.name())) {
            Requester requester = workload.pick(TicketHolders.REQUESTERS);
            referee.expect(
                machine,
                gateway
                    .desk()
                    .issue(requester, question.name(), question.type(), question.confirm()),
                pending -> holders.issued(requester, question, pending.id()));
          } else {
            answers.judge(machine, before, question, Reply.of(answer));
          }
          then.accept(Reply.of(answer));
        });
  }

  static Answer lookUp(Machine machine, Zones zones, Question question) {
    var island = machine.gateway().island();
    return Lookup.answer(
        zones,
        question.name(),
        question.type(),
        island.state().clock().now(),
        island.partials().usage(),
        _ -> {});
  }
}
