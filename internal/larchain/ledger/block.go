package ledger

// maxTransactions keeps the busiest block well within the chain's limits on gas and weight.
const maxTransactions = 1000

// blockSizes gives the transactions in a block: so many blocks in 10,000 lie evenly in each range.
var blockSizes = []struct {
	share       uint64
	least, most uint64
}{
	{200, 0, 0},
	{1300, 6, 25},
	{3300, 25, 48},
	{3200, 48, 72},
	{1600, 72, 105},
	{350, 105, 170},
	{35, 170, 400},
	{15, 500, 900},
}

// An action sends exactly one transaction, and changes the model as that transaction will change the state.
type action func(*Ledger)

// everyday gives the share of each action in 10,000 transactions.
var everyday = []struct {
	share uint64
	do    action
}{
	{2550, (*Ledger).payCoins},
	{3200, (*Ledger).payTokens},
	{3200, (*Ledger).swap},
	{200, (*Ledger).wrap},
	{200, (*Ledger).unwrap},
	{200, (*Ledger).revoke},
	{200, (*Ledger).disperse},
	{194, (*Ledger).payDeposit},
	{36, (*Ledger).openDeposit},
	{12, (*Ledger).createEscrow},
	{8, (*Ledger).releaseEscrow},
}

var hotActions = [...]action{
	(*Ledger).payDollars, (*Ledger).save, (*Ledger).givePortrait, (*Ledger).giveItems, (*Ledger).report,
}

// A mix is the odds of what a block holds.
type mix struct {
	sizes, actions *lottery
	// scale multiplies the transactions in a block, in units of 1/65,536.
	scale uint64
}

func newMix(blockScale float64) mix {
	var sizes, actions []uint64
	for _, s := range blockSizes {
		sizes = append(sizes, s.share)
	}
	for _, a := range everyday {
		actions = append(actions, a.share)
	}
	return mix{newLottery(sizes), newLottery(actions), uint64(blockScale * (1 << 16))}
}

func (l *Ledger) drawBlock() {
	l.number++
	r := &l.random
	size := blockSizes[l.mix.sizes.draw(r)]
	count := size.least + r.below(size.most-size.least+1)
	count = min((count*l.mix.scale+r.below(1<<16))>>16, maxTransactions) // rounds at random, to keep the mean

	// Three blocks in ten are hot. The odds rise with what is owed, so the share holds over any few hundred.
	var hot []action
	if l.hotOwed += 3; count > 0 && r.index(100) < l.hotOwed {
		hot, l.hotOwed = hotActions[:], l.hotOwed-10
	}
	for left := count; left > 0; left-- {
		// These odds place the hot calls evenly, and all of them if they fit.
		if r.below(left) < uint64(len(hot)) {
			hot[0](l)
			hot = hot[1:]
		} else {
			everyday[l.mix.actions.draw(r)].do(l)
		}
	}
}
