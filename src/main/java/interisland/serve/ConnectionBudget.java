package interisland.serve;

import interisland.ticket.Host;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that one port's connections may hold, apart for each {@link Standing}. Past the limit,
 * the address that holds most loses its largest connection. Any thread may use it.
 */
public final class ConnectionBudget {
  /** Charges are rounded up to this, so that most changes take no lock. */
  private static final int STEP_BYTES = 4 << 10;

  private final long limit;
  private final Map<Standing, Pool> pools = new EnumMap<>(Standing.class);

  /** The limit is for each standing. */
  public ConnectionBudget(long limit) {
    this.limit = limit;
    for (Standing standing : Standing.values()) {
      pools.put(standing, new Pool());
    }
  }

  /** {@code evict} must close the connection, and let go of what it holds. */
  public synchronized Account open(InetAddress client, Standing standing, Runnable evict) {
    Account account = new Account(Host.of(client), standing, evict);
    account.join();
    return account;
  }

  private static final class Pool {
    final Map<Host, Holder> holders = new HashMap<>();
    volatile long bytes;
  }

  /** One address's connections, oldest first. */
  private static final class Holder {
    final Set<Account> accounts = new LinkedHashSet<>();
    long bytes;
  }

  /** What one connection holds. A change may evict others, so its caller must hold no lock. */
  public final class Account implements AutoCloseable {
    private final Host host;
    private final Runnable evict;
    private final AtomicLong held = new AtomicLong();

    // Written under the budget's lock.
    private volatile Standing standing;
    private volatile long charged;
    private boolean open = true;

    private Account(Host host, Standing standing, Runnable evict) {
      this.host = host;
      this.standing = standing;
      this.evict = evict;
    }

    public Standing standing() {
      return standing;
    }

    /** Whether those of its standing have used half of their limit. */
    public boolean isTight() {
      return pool().bytes > limit / 2;
    }

    /** Takes more, or with a negative number gives some back. */
    public void add(long bytes) {
      if (rounded(held.addAndGet(bytes)) != charged) {
        settle();
      }
    }

    public void set(long bytes) {
      held.set(bytes);
      add(0);
    }

    /** Counts the connection among those that have shown a key, for good. */
    public void keyShown() {
      synchronized (ConnectionBudget.this) {
        if (open) {
          leave();
          standing = Standing.KEYED;
          join();
        }
      }
      settle();
    }

    private void settle() {
      List<Account> evicted = new ArrayList<>();
      synchronized (ConnectionBudget.this) {
        while (open && charged != rounded(held.get())) {
          charge(rounded(held.get()));
        }
        while (pool().bytes > limit) {
          Holder greediest =
              Collections.max(pool().holders.values(), Comparator.comparingLong(h -> h.bytes));
          evicted.add(
              Collections.max(greediest.accounts, Comparator.comparingLong(a -> a.charged)));
          evicted.getLast().close();
        }
      }
      evicted.forEach(account -> account.evict.run());
    }

    private Pool pool() {
      return Objects.requireNonNull(pools.get(standing));
    }

    private Holder holder() {
      return pool().holders.computeIfAbsent(host, _ -> new Holder());
    }

    private void charge(long bytes) {
      Pool pool = pool();
      pool.bytes = pool.bytes + bytes - charged;
      holder().bytes += bytes - charged;
      charged = bytes;
    }

    private void join() {
      holder().accounts.add(this);
    }

    private void leave() {
      charge(0);
      holder().accounts.remove(this);
      if (holder().accounts.isEmpty()) {
        pool().holders.remove(host);
      }
    }

    @Override
    public void close() {
      synchronized (ConnectionBudget.this) {
        if (open) {
          open = false;
          leave();
        }
      }
    }
  }

  private static long rounded(long bytes) {
    return Math.ceilDiv(bytes, STEP_BYTES) * STEP_BYTES;
  }
}
