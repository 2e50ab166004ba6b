package interisland.base.udp;

import java.io.IOException;

/** The optimising compiler and the writers of checkpoints, whose work can wait for some seconds. */
public final class DeferrableThreads {
  private DeferrableThreads() {}

  /** Does nothing if the process may not raise priorities, as it could then undo no lowering. */
  public static void prioritise(ThreadPriority compiler, ThreadPriority checkpoints)
      throws IOException {
    CollectorThreads.threadsNamed("C2 Compiler").forEach(compiler::grantIfReversible);
    CollectorThreads.threadsNamed("checkpoint-").forEach(checkpoints::grantIfReversible);
  }
}
