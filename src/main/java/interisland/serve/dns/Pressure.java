package interisland.serve.dns;

import interisland.base.udp.ThreadPriority;

/**
 * How hard the UDP workers are pressed, and what that leaves for work that can wait. See
 * journal/near-the-limit.md.
 */
public enum Pressure {
  LIGHT(ThreadPriority.ORDINARY, ThreadPriority.ORDINARY),

  /** The workers need all the spare time that there is, to catch up after each pause. */
  HEAVY(ThreadPriority.DEFERRED, ThreadPriority.DEFERRED),

  /** Their code may be cold, and then only the compiler can end the overload. */
  OVERLOAD(ThreadPriority.WRITES, ThreadPriority.ORDINARY);

  public final ThreadPriority compiler;
  public final ThreadPriority checkpoints;

  Pressure(ThreadPriority compiler, ThreadPriority checkpoints) {
    this.compiler = compiler;
    this.checkpoints = checkpoints;
  }
}
