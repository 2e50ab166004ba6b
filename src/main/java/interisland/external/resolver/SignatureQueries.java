package interisland.external.resolver;

import interisland.base.health.Failures;
import interisland.base.time.Loop;
import interisland.external.xfr.DnsClient;
import interisland.external.xfr.Server;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xbill.DNS.Message;

/**
 * Sends the queries for signatures, which a firewall may drop though it passes all others. Once a
 * server has lost one, names hardly wait for the next, until one is answered. Any thread may call.
 */
final class SignatureQueries {
  private static final Logger LOG = LoggerFactory.getLogger(SignatureQueries.class);

  /** The resolver has just answered the same question, so its cache has the reply. */
  private static final long SHORT_WAIT_MS = 250;

  /** So many may be under way to such servers, since each holds a socket until its last try. */
  private static final int MOST_TRIALS = 64;

  private final DnsClient client;
  private final Loop loop;
  private final Set<Server> losing = ConcurrentHashMap.newKeySet();
  private final Semaphore trials = new Semaphore(MOST_TRIALS);

  SignatureQueries(DnsClient client, Loop loop) {
    this.client = client;
    this.loop = loop;
  }

  CompletableFuture<Message> ask(Server server, Message query) {
    if (!losing.contains(server)) {
      return send(server, query);
    }
    if (!trials.tryAcquire()) {
      return CompletableFuture.failedFuture(new TimeoutException());
    }
    CompletableFuture<Message> reply =
        send(server, query).whenComplete((_, _) -> trials.release()).copy();
    loop.schedule(SHORT_WAIT_MS, () -> reply.completeExceptionally(new TimeoutException()));
    return reply;
  }

  private CompletableFuture<Message> send(Server server, Message query) {
    return client
        .ask(server, query)
        .whenComplete(
            (_, failure) -> {
              if (failure == null || !(Failures.cause(failure) instanceof IOException)) {
                losing.remove(server);
              } else if (losing.add(server)) {
                LOG.warn(
                    "{} loses queries with the DO bit, so AD may outlast a signature; check its firewall",
                    server);
              }
            });
  }
}
