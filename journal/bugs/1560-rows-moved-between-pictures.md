# Bug 1560: a client's malformed pictures spoiled a sound one

**Found by** a tester's reading of the source, and shown by the test below.

**How it showed.** One request gave three pictures as tensors, the first with too many rows and the last with too few. The one between was encoded from other pixels, and another server then gave wrong tokens about it.

**The cause.** vLLM joins a step's tensors, and the model divides them by their grids. Before 0.36 nothing holds a client's tensors against their grid, and 0.36 does so for one family of models.

**The fix.** [Only inputs of one layout are joined.](../naming-inputs.md#an-inputs-neighbors)

**The cost.** Pictures of different sizes take a call of the encoder each. That was not measured on a GPU. A malformed picture now reaches the model alone, where it may end the server, as it does without poolkv.

**The test.** `test_rows_that_a_client_moves_between_its_pictures_spoil_no_other_picture` and `test_the_encoder_gets_only_inputs_of_one_layout_together`.
