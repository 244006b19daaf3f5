//! Slow, lossy and breakable links between the processes of a lab run.
