# Journal

One file for each key design decision: the problem, the options with their numbers, the choice, and the wrong guesses.

