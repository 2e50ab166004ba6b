package interisland.serve;

import interisland.base.heap.HeapBudget;
import interisland.base.heap.HeapBudget.Account;
import interisland.base.heap.HeapBudget.Pool;
import interisland.ticket.Host;
import java.net.InetAddress;

/**
 * The memory that one port's connections may hold, apart for each {@link Standing}. Past the limit,
 * the address that holds most loses its largest connection. Any thread may use it.
 */
public final class ConnectionBudget {
  private final Pool outsiders;
  private final Pool insiders;
  private final Pool keyed;

  /** The limit is for each standing. */
  public ConnectionBudget(HeapBudget heap, long limit) {
    outsiders = heap.keylessPool(limit);
    insiders = heap.keylessPool(limit);
    keyed = heap.pool(limit, HeapBudget.Victim.LARGEST);
  }

  /** {@code evict} must close the connection, and let go of what it holds. */
  public Account open(InetAddress client, Standing standing, Runnable evict) {
    Pool pool =
        switch (standing) {
          case OUTSIDER -> outsiders;
          case INSIDER -> insiders;
          case KEYED -> keyed;
        };
    return pool.open(Host.of(client), evict);
  }

  public Standing standing(Account connection) {
    Pool pool = connection.pool();
    if (pool.equals(keyed)) {
      return Standing.KEYED;
    }
    return pool.equals(insiders) ? Standing.INSIDER : Standing.OUTSIDER;
  }

  /** Counts the connection among those that have shown a key, for good. */
  public void keyShown(Account connection) {
    connection.moveTo(keyed);
  }
}
