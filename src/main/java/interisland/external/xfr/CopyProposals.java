package interisland.external.xfr;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import interisland.cluster.state.CommandSeries;
import interisland.cluster.state.StateContext;
import interisland.external.xfr.UpstreamCommand.CopyPart;
import interisland.external.xfr.UpstreamCommand.Install;
import interisland.external.xfr.UpstreamCommand.InstallParts;
import interisland.external.xfr.UpstreamCommand.Supersede;
import interisland.origin.zones.Uploads;
import interisland.zone.Zone;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Puts the whole copies of the check that began at this time through the log. Each result is false,
 * as that of any check that changes a zone. Any thread may call.
 */
record CopyProposals(StateContext replica, Uploads uploads, Source source, long beganAt) {
  /** For a first copy, or one that is rewound. */
  CompletableFuture<Boolean> install(Zone zone, long confirmedAt) {
    return propose(zone, confirmedAt, null);
  }

  /** For the version after a serial, if no transaction holds that step. */
  CompletableFuture<Boolean> supersede(int serial, Zone next, long confirmedAt) {
    return propose(next, confirmedAt, serial);
  }

  private CompletableFuture<Boolean> propose(Zone zone, long confirmedAt, @Nullable Integer after) {
    return supplyAsync(() -> uploads.propose(zone), replica.background())
        .thenCompose(
            proposal ->
                propose(proposal.parts(), confirmedAt, after)
                    .whenComplete((_, _) -> proposal.close()));
  }

  private CompletableFuture<Boolean> propose(
      Iterator<byte[]> parts, long confirmedAt, @Nullable Integer after) {
    return CommandSeries.propose(
            replica,
            parts,
            (index, part, last) ->
                index == 0 && last && after == null
                    ? new Install(source, List.of(part), confirmedAt)
                    : new CopyPart(source, beganAt, index, part, last))
        .thenComposeAsync(
            count -> {
              if (count == 1 && after == null) {
                return completedFuture(false);
              }
              var copy = new InstallParts(source, beganAt, count, confirmedAt);
              return finish(after == null ? copy : new Supersede(copy, after));
            },
            replica.loop());
  }

  private CompletableFuture<Boolean> finish(UpstreamCommand command) {
    return uploads
        .built(source.apex())
        .thenComposeAsync(_ -> replica.propose(command), replica.loop())
        .thenApply(_ -> false);
  }
}
