package main

import _ "github.com/larchain/tracewell/ethereum" // every command reads an Ethereum chain's root file
