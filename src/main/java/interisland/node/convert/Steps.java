package interisland.node.convert;

import java.util.List;

/** The converter's steps, in the order in which they run. */
final class Steps {
  // The blank comments keep one step to a line.
  static final List<Step> ALL =
      List.of(
          new LogStep(), //
          new EarlyStampsStep(), //
          new HeldNamesStep(), //
          new TicketsStep(), //
          new SerialsStep(), //
          new ReceiptsStep(), //
          new StreamsStep(), //
          new SessionsStep(), //
          new RequestsStep(), //
          new RanksStep(), //
          new HidingStep(), //
          new DeedsStep(), //
          new TimelineStep(), //
          new HistoryStep(), //
          new UploadsStep(), //
          new PlacesStep(), //
          new LocalNamesStep(), //
          new VersionsStep(), //
          new BatchesStep(),
          new RelayStep());

  private Steps() {}
}
