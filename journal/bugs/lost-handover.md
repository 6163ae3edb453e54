# A handover failed if one frame was lost

**Found by** the simulator.

**How it showed.** In the simulator, a master that no owner could reach came to lead the root.

**Cause.** Raft tells an heir only once to take over. That frame was overtaken, and so dropped. The leader stepped down after 300 ms, and the group went to whoever campaigned first.

**Fix.** The leader repeats it at each beat. That is safe, since it has given up its lease for the rest of the term. It costs nothing otherwise.

**Test.** `AHandoverSurvivesALostFrame`, in node_test.cc, fails without it.
