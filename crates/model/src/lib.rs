//! What a Stencil job means, and the single-process reference run.
