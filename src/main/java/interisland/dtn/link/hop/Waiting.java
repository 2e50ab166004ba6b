package interisland.dtn.link.hop;

import interisland.dtn.link.frame.Ranges;

/** The packets of one lane that wait to leave. {@link Backlog} guards it. */
final class Waiting {
  final Ranges indexes = new Ranges();

  /** The least time that any of them is known to have been on its way. */
  long ageMs = Long.MAX_VALUE;

  /** The packets below this index were here when a contact with their destination ended. */
  long strandedBelow;
}
