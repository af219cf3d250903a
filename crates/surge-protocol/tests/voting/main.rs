//! Vote diffusion and finality, on instances joined by simulated links.

mod finality;
mod network;
mod votes;
