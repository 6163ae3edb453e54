# Bug 429: the model's path parted prompts with images

**Found by** a check of the connectors.

**How it showed.** Servers with copies of one model in two folders shared nothing from a prompt's first image on, though `differences` found none.

**The cause.** vLLM hashes the model's path into each image's name.

**The fix** and its cost are those of [bug 423](423-a-uuid-replaces-anothers-image.md): an image is named by its tensors.

**The test** is `test_a_picture_hits_whatever_the_models_path`, on real servers.
