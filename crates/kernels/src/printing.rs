//! Catching what kernels print.
