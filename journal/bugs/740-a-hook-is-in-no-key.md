# Bug 740: a hook on a layer was in no key

**Found by** work on K12, by reading.

**How it showed.** A model with a forward hook, or with a `forward` that was set on one layer, had the name of a plain one. So a steered server would share its blocks with all others.

**The cause.** Layers were named by their classes.

**The fix.** Each check of the weights also names the code of each layer's hooks, unless they are the engine's or its libraries' own. What a hook adds is data, and part of [K12](K12-unjudged-settings.md).

**The cost.** A hook that only watches parts servers too. To add one counts as an update of the weights.

**The test.** `test_a_hook_on_one_layer_changes_the_name`
