package interisland.node.admin;

import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms.Alarm;
import interisland.dtn.link.NeighbourStatus;
import interisland.dtn.link.routing.Custodians;
import interisland.federation.plan.Plan;
import interisland.serve.http.Metrics;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.ToLongFunction;

/** What a gateway or a relay reports of its own links. */
public final class LinkHealth {
  /**
   * An alarm about a link waits for this many looks, a second apart: a clock may just have moved.
   */
  public static final int LOOKS = 5;

  private LinkHealth() {}

  /** A neighbour that has no contact left is the plan's trouble, and not the link's. */
  public static List<Alarm> silent(
      String self,
      List<NeighbourStatus> neighbours,
      ToLongFunction<NeighbourStatus> heardAt,
      Custodians custodians,
      long now) {
    return neighbours.stream()
        .filter(link -> link.silent() && custodians.areJoined(self, link.neighbour(), now))
        .map(
            link ->
                new Alarm(
                    AlarmKind.LINK_SILENT,
                    link.neighbour(),
                    "%s has not answered during planned contacts%s. Check that it runs and has room on its disk, that the link carries UDP both ways, the routes of any agent between, and each side's [neighbours] and plan. Nothing is lost meanwhile"
                        .formatted(link.neighbour(), lastHeard(heardAt.applyAsLong(link)))))
        .toList();
  }

  /** Whether no window is open or to come, in one direction or the other. */
  public static boolean hasEnded(Plan plan, String one, String other, long now) {
    return plan.currentOrNext(one, other, now).isEmpty()
        || plan.currentOrNext(other, one, now).isEmpty();
  }

  public static Alarm planEnded(String self, List<String> parties) {
    return new Alarm(
        AlarmKind.PLAN_ENDED,
        self,
        "the contact plan has no way left to and from %s%s, so changes and tickets wait. Publish a longer plan at an authority, with `interisland plan replace FILE`. Where it cannot arrive, add --local, or edit a relay's federation file"
            .formatted(
                String.join(", ", parties.stream().limit(8).toList()),
                parties.size() > 8 ? " and " + (parties.size() - 8) + " more" : ""));
  }

  static String lastHeard(long heardAt) {
    return heardAt == 0
        ? ""
        : "; it was last heard at " + Instant.ofEpochMilli(heardAt).truncatedTo(ChronoUnit.SECONDS);
  }

  public static void addTo(Metrics metrics, NeighbourStatus link) {
    String[] label = {"neighbour", link.neighbour()};
    metrics.counter("link_sent_bytes", "Bundle bytes sent by this node.", link.sentBytes(), label);
    metrics.counter("link_spare_bytes", "Of those, spare repair.", link.spareBytes(), label);
    metrics.counter(
        "link_received_bytes", "Bundle bytes received by this node.", link.receivedBytes(), label);
    metrics.gauge("link_loss_ratio", "The loss that repair is sized for.", link.loss(), label);
    metrics.gauge(
        "link_silent", "Whether a neighbour is taken for dead.", link.silent() ? 1 : 0, label);
  }
}
