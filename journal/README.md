# Journal

One file for each key decision: the problem, every option tried with its numbers, the wrong guesses,
and the choice.
