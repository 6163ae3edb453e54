# Naming an input by every field

**The problem.** The name that [replaced vLLM's own for an image](bugs/423-a-uuid-replaces-anothers-image.md) listed what it covered: the tensors, the modality and a mask. Four wrong answers
then had one shape. Something that the model is given was not in a list: [a length](bugs/1421-a-short-placeholder.md), [a grid](bugs/1424-two-shapes-in-sglang.md),
[the text within a range](bugs/1425-two-speeds-of-a-video.md), or [the pixels themselves](bugs/1422-a-clients-hash-in-sglang.md).

| Option | |
|---|---|
| Add the length to the list | It leaves how an element is batched, and the four fields that vLLM has added to an input since 0.32. |
| Hash the object's pickle | That has the caller's `uuid`, and where the picture lay in its batch, so equal pictures would rarely share. |
| **Walk every field, and list the harmless ones** | Chosen, as for settings and requests. `_fields.py` knows no engine. What it cannot read equals nothing. |

vLLM's connector, its tier and LMCache all get their names from it, and SGLang its salts.

## SGLang before 1.0

SGLang 1.0 names an image by its tensors and all of its metadata, and takes a caller's hash only as a further part. So we keep its name, and hold it by tests on each
release and by the digests of its files. 0.5.23 has three faults there. It turns a name into a single token id in its tokenizer's process, so ours would have had to replace
code in two processes, and a cache besides, for a release that its makers have left behind. Its multimodal models are refused.

## SGLang's positions

[Two more](bugs/1515-a-sessions-branch.md) came from what a request has beside its images, above all their positions. To salt every request with those would part
all prompts that differ in a later picture, from their first token. So a request keeps its hashes if SGLang's own processor made all of it at once, since the rest
then follows from the tokens and the images. Any other is salted with every field.

## An input's neighbors

A true name is not enough if [a neighbor in the encoder's batch decides the output](bugs/1560-rows-moved-between-pictures.md).

| Option | |
|---|---|
| Check a client's tensors against their grid | Each model has its own rule. |
| Keep clients' tensors apart from the server's own | The engine is not told which are which, and there are several front ends. |
| Join only one request's inputs | The attack is one request, and the encoder's cache passes its output on. |
| Encode each input alone | Right, but it costs models with one size of picture their batches too. |
| **Join only inputs with equal shapes, types and integers** | Chosen. If one of them divides rightly, all do. |

A model that divides its batch by the values of floats or bytes is not covered.

## Releases

0.4 accepted seven releases that had run only text. The tests of a release now have pictures, adapters, updates and resets.
They have passed on vLLM 0.31.0 and 0.33.0 to 0.36.0, and on SGLang 0.5.23, 1.0.1 and 1.0.2. vLLM 0.32.0 has the same cases in `serving/`.
vLLM 0.31.0 skips the one with a video, which it cannot take in that environment even without poolkv.
