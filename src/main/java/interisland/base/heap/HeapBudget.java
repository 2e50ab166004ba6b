package interisland.base.heap;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts what others make a process hold. Each connection or buffer has an {@link Account} in a
 * {@link Pool}, and is charged before it grows. Past a pool's limit, the holder with most there,
 * such as an address, loses an account. The pools that need no key also have a limit in common,
 * past which the fullest of them pays. Any thread may use it.
 */
public final class HeapBudget {
  /** The budget that all ports of this process share. A borrowed heap does not raise it. */
  public static final HeapBudget PROCESS =
      new HeapBudget(Long.getLong("interisland.heap", Runtime.getRuntime().maxMemory()));

  /** Charges are rounded up to this, so that most changes take no lock. */
  private static final int STEP_BYTES = 4 << 10;

  /** Which of a holder's accounts makes room. */
  public enum Victim {
    LARGEST,
    OLDEST
  }

  private final long heapBytes;
  private final Sum keyless;

  /** The pools that need no key and have accounts. */
  private final Set<Pool> keylessPools = new LinkedHashSet<>();

  public HeapBudget(long heapBytes) {
    this.heapBytes = heapBytes;
    // On the smallest machine, this is just enough for the largest such pool.
    keyless = new Sum(heapBytes / 8 * 3);
  }

  public long heapBytes() {
    return heapBytes;
  }

  public long bytesFor(Share share) {
    return share.of(heapBytes);
  }

  /** A pool with no limit but its own. */
  public Pool pool(long limit, Victim victim) {
    return new Pool(limit, victim, false);
  }

  /** A pool for those who have shown no key. */
  public Pool keylessPool(long limit) {
    return new Pool(limit, Victim.LARGEST, true);
  }

  private Pool fullest() {
    return Collections.max(keylessPools, Comparator.comparingLong(pool -> pool.own.bytes));
  }

  /** Bytes under a limit. It is written under the budget's lock. */
  private static final class Sum {
    final long limit;
    volatile long bytes;

    /** What evicted accounts hold until their owners close them. */
    long leaving;

    Sum(long limit) {
      this.limit = limit;
    }

    boolean isOver() {
      return bytes > limit;
    }

    /** Whether accounts grow faster than evicted ones let go, so that evicting makes no room. */
    boolean isOverrun() {
      return isOver() && leaving > limit / 4;
    }
  }

  /** One holder's accounts in a pool, oldest first. */
  private static final class Holder {
    final SequencedSet<Account> accounts = new LinkedHashSet<>();
    long bytes;
  }

  /** Accounts of one kind, with a limit of their own. */
  public final class Pool {
    private final Map<Comparable<?>, Holder> holders = new LinkedHashMap<>();
    private final Sum own;
    private final List<Sum> sums;
    private final Victim victim;

    private Pool(long limit, Victim victim, boolean needsNoKey) {
      this.own = new Sum(limit);
      this.sums = needsNoKey ? List.of(own, keyless) : List.of(own);
      this.victim = victim;
    }

    /**
     * Opens an account.
     *
     * @param holder has an order, since a stranger may choose many with one hash code
     * @param evict must see that the owner lets go of what it holds, and then closes the account.
     *     It runs on the thread of whoever needs the room.
     */
    public Account open(Comparable<?> holder, Runnable evict) {
      synchronized (HeapBudget.this) {
        Account account = new Account(holder, this, evict);
        account.join();
        return account;
      }
    }

    private Account nextVictim() {
      Holder greediest = Collections.max(holders.values(), Comparator.comparingLong(h -> h.bytes));
      return victim == Victim.OLDEST
          ? greediest.accounts.getFirst()
          : Collections.max(greediest.accounts, Comparator.comparingLong(a -> a.charged));
    }
  }

  /** What one owner holds. A change may evict others, so its caller must hold no lock. */
  public final class Account implements AutoCloseable {
    private final Comparable<?> name;
    private final Runnable evict;
    private final AtomicLong held = new AtomicLong();

    // Written under the budget's lock.
    private volatile Pool pool;
    private volatile long charged;
    private volatile boolean open = true;
    private long leaving;

    private Account(Comparable<?> name, Pool pool, Runnable evict) {
      this.name = name;
      this.pool = pool;
      this.evict = evict;
    }

    public Pool pool() {
      return pool;
    }

    /** False once it is evicted or closed. Its owner may then take no more. */
    public boolean isOpen() {
      return open;
    }

    /** Whether its pool has used half of its limit. */
    public boolean isTight() {
      Sum own = pool.own;
      return own.bytes > own.limit / 2;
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

    /** Counts it in another pool of the same budget. */
    public void moveTo(Pool other) {
      synchronized (HeapBudget.this) {
        if (open) {
          leave();
          pool = other;
          join();
        }
      }
      settle();
    }

    private void settle() {
      List<Account> evicted = new ArrayList<>();
      synchronized (HeapBudget.this) {
        while (open && charged != rounded(held.get())) {
          charge(rounded(held.get()));
        }
        if (open && pool.sums.stream().anyMatch(this::overruns)) {
          evicted.add(expel());
        }
        while (pool.own.isOver()) {
          evicted.add(pool.nextVictim().expel());
        }
        while (keyless.isOver()) {
          evicted.add(fullest().nextVictim().expel());
        }
      }
      evicted.forEach(account -> account.evict.run());
    }

    /**
     * Whether it is part of a flood for which evicting makes no room. Those are the large holders
     * in the pool that pays. If turning them away is not enough, it is all but those in pools that
     * hold little.
     */
    private boolean overruns(Sum sum) {
      if (!sum.isOverrun()) {
        return false;
      }
      boolean pays = sum.equals(pool.own) || pool.equals(fullest());
      boolean large = holder().bytes >= pool.own.bytes / pool.holders.size() / 2;
      return (pays && large) || (sum.leaving > sum.limit / 2 && pool.own.bytes > sum.limit / 16);
    }

    private Account expel() {
      long bytes = charged;
      close();
      setLeaving(bytes);
      return this;
    }

    private void setLeaving(long bytes) {
      for (Sum sum : pool.sums) {
        sum.leaving += bytes - leaving;
      }
      leaving = bytes;
    }

    private Holder holder() {
      return pool.holders.computeIfAbsent(name, _ -> new Holder());
    }

    private void charge(long bytes) {
      for (Sum sum : pool.sums) {
        sum.bytes = sum.bytes + bytes - charged;
      }
      holder().bytes += bytes - charged;
      charged = bytes;
    }

    private void join() {
      holder().accounts.add(this);
      if (pool.sums.contains(keyless)) {
        keylessPools.add(pool);
      }
    }

    private void leave() {
      charge(0);
      holder().accounts.remove(this);
      if (holder().accounts.isEmpty()) {
        pool.holders.remove(name);
      }
      if (pool.holders.isEmpty()) {
        keylessPools.remove(pool);
      }
    }

    @Override
    public void close() {
      synchronized (HeapBudget.this) {
        setLeaving(0);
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
