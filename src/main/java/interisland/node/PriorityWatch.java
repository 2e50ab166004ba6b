package interisland.node;

import interisland.base.udp.DeferrableThreads;
import interisland.serve.dns.DnsServer;
import interisland.serve.dns.Pressure;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets the priority of work that can wait by the pressure of lookups. One thread owns it. */
final class PriorityWatch {
  private static final Logger LOG = LoggerFactory.getLogger(PriorityWatch.class);

  private final DnsServer dns;
  private Pressure pressure = Pressure.LIGHT;

  PriorityWatch(DnsServer dns) {
    this.dns = dns;
  }

  void poll() {
    Pressure now = dns.readPressure();
    // Threads come and go, so any other level is set again and again.
    if ((now == Pressure.LIGHT && pressure == Pressure.LIGHT) || !Boolean.getBoolean("trial.gov")) {
      return;
    }
    try {
      DeferrableThreads.prioritise(now.compiler, now.checkpoints);
      pressure = now;
    } catch (IOException e) {
      LOG.debug("cannot list this process's threads: {}", e.getMessage());
    }
  }
}
