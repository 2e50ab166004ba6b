package interisland.dtn.link.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProgressDraftTest {
  private static final CustodyQueue LANE = new CustodyQueue(4, "mars", "earth");

  private final ProgressDraft draft = new ProgressDraft();
  private final Flight quick = new Flight("mars", 1, 0, LANE, 0, 1, 0);
  private final Flight slow = new Flight("mars", 1, 1, LANE, 1, 1, 0);

  @Test
  void aCrowdsFlightIsRecordedOnlyIfItStaysOut() {
    draft.begun(quick);
    draft.begun(slow);
    assertThat(reports(5)).isEmpty();

    draft.released(LANE, 0, 1);
    draft.ended(quick);
    assertThat(reports(20))
        .containsExactly(
            new Progress(List.of(slow), List.of(), List.of(new Progress.Release(LANE, 0, 1))));

    draft.ended(slow);
    assertThat(reports(20)).containsExactly(new Progress(List.of(), List.of(slow), List.of()));
  }

  @Test
  void manyReleasesDoNotWait() {
    for (int i = 0; i < 300; i++) {
      draft.released(LANE, i, i + 1);
    }
    assertThat(draft.takeOverdue().released()).hasSize(300);
  }

  @Test
  void withFewNeighboursEveryFlightIsRecordedAtOnce() {
    draft.begun(quick);
    assertThat(draft.takeAll().begun()).containsExactly(quick);
    assertThat(draft.takeAll().isEmpty()).isTrue();
  }

  private List<Progress> reports(int turns) {
    List<Progress> reports = new ArrayList<>();
    for (int i = 0; i < turns; i++) {
      draft.passTurn();
      reports.add(draft.takeOverdue());
    }
    reports.removeIf(Progress::isEmpty);
    return reports;
  }
}
