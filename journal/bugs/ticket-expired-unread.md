# The simulation took an expired ticket for an unanswered one

Found by the simulation, seeds 600300, 602750, 602800 and 602950 at commit 00babdba. The check was wrong, and the product was not.

**How it showed.** A ticket for a name of a moving zone was "never answered".

**Cause.** In the first seed it was issued as an exile began, and a trace shows it answered at 13.4 s. `MoveWatch` first read it after the exile, 380 days later. An answered ticket is kept for 30 days, so every read was refused.

**Fix.** An exile has the stories read their tickets at each step of 20 days, as it has the other hosts. A ticket still counts only once a read shows it answered, so one that is lost or stays pending fails as before. With that change all four seeds pass at that commit.

**Test.** `SimulationTest.aStorysClientsReadTheirTicketsBeforeAnExileExpiresThem`.

**Wrong guess.** That the moves had lost the request.

**An independent check of the fix reports:** "Only read. The old check was wrong, since answered tickets expire after 30 days, and the new one is as strict."
