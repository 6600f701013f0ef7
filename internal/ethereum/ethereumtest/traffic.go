package ethereumtest

import (
	"crypto/sha256"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

var (
	key      = Must(crypto.ToECDSA(common.Hash{31: 1}.Bytes()))
	delegate = Must(crypto.ToECDSA(common.Hash{31: 2}.Bytes()))
	// Sender sends every transaction.
	Sender = crypto.PubkeyToAddress(key.PublicKey)
)

// The contracts of block 0.
var (
	// Store keeps its input's second word under the first, and logs both. Its first 64 slots begin full.
	Store = common.Address{0xc0, 1}
	// Refuse logs, and then reverts.
	Refuse = common.Address{0xc0, 2}
	// Idle never runs.
	Idle = common.Address{0xc0, 3}
)

// The forks of [Genesis] begin at these blocks.
const (
	Byzantium = 3
	London    = 4
	Shanghai  = 5
	Cancun    = 6
	Prague    = 7
	Osaka     = 8
	Amsterdam = 10
)

// Genesis returns a chain that begins under Frontier's rules, and has reached Amsterdam's by block 10.
// With latest, it is under Osaka's from the start, and stays there.
func Genesis(latest bool) *core.Genesis {
	block := func(n int64) *big.Int {
		if latest {
			n = 0
		}
		return big.NewInt(n)
	}
	time := func(n int64) *uint64 { return new(10 * block(n).Uint64()) } // geth's generated blocks are 10 s apart
	g := core.DeveloperGenesisBlock(1<<32, &Sender)                      // which has the system contracts
	g.Config = &params.ChainConfig{
		ChainID: big.NewInt(1337), HomesteadBlock: block(2), EIP150Block: block(2), EIP155Block: block(2), EIP158Block: block(2),
		ByzantiumBlock: block(Byzantium), ConstantinopleBlock: block(Byzantium), PetersburgBlock: block(Byzantium), IstanbulBlock: block(Byzantium),
		BerlinBlock: block(London), LondonBlock: block(London), MergeNetsplitBlock: block(Shanghai), TerminalTotalDifficulty: new(big.Int),
		ShanghaiTime: time(Shanghai), CancunTime: time(Cancun), PragueTime: time(Prague), OsakaTime: time(Osaka),
		Ethash: new(params.EthashConfig), BlobScheduleConfig: params.DefaultBlobSchedule,
	}
	if !latest {
		g.Config.AmsterdamTime, g.Config.TerminalTotalDifficulty, g.Difficulty, g.BaseFee = time(Amsterdam), big.NewInt(1), params.MinimumDifficulty, nil
	}
	full := map[common.Hash]common.Hash{}
	for slot := range byte(64) {
		full[common.Hash{31: slot}] = common.Hash{31: 1}
	}
	store := program.New().Push(32).Op(vm.CALLDATALOAD).Push(0).Op(vm.CALLDATALOAD, vm.SSTORE).
		Push(64).Push(0).Push(0).Op(vm.CALLDATACOPY).Op(vm.CALLER).Push(64).Push(0).Op(vm.LOG1)
	g.Alloc[Sender] = types.Account{Balance: new(big.Int).Lsh(big.NewInt(1), 120)}
	g.Alloc[crypto.PubkeyToAddress(delegate.PublicKey)] = types.Account{Balance: big.NewInt(1)}
	g.Alloc[Store] = types.Account{Code: store.Bytes(), Storage: full, Balance: new(big.Int)}
	g.Alloc[Refuse] = types.Account{Code: program.New().Push(0).Push(0).Op(vm.LOG0).Push(4).Push(0).Op(vm.REVERT).Bytes(), Balance: new(big.Int)}
	g.Alloc[Idle] = types.Account{Code: []byte{byte(vm.INVALID), 1, 2, 3}, Balance: big.NewInt(7)}
	return g
}

// A Miner fills one block.
type Miner struct {
	*core.BlockGen
	node *Node
}

// Mine adds a block that fill has filled.
func (n *Node) Mine(fill func(Miner)) *types.Block {
	parent := n.Chain.GetBlockByHash(n.Chain.CurrentBlock().Hash())
	blocks, _ := core.GenerateChain(n.Rules.Config, parent, n.Chain.Engine(), n.db, 1, func(_ int, b *core.BlockGen) {
		b.SetCoinbase(common.Address{0xcb})
		fill(Miner{b, n})
	})
	n.Add(blocks[0])
	return blocks[0]
}

var price = big.NewInt(10 * params.GWei)

// Send adds a transaction of the first type. With no recipient, it runs its input as code.
func (m Miner) Send(to *common.Address, gas uint64, input []byte) {
	m.add(&types.LegacyTx{Nonce: m.TxNonce(Sender), To: to, Gas: gas, GasPrice: price, Value: big.NewInt(5), Data: input})
}

func (m Miner) add(tx types.TxData) {
	m.AddTxWithChain(m.node.Chain, types.MustSignNewTx(key, m.Signer(), tx))
}

// Words returns the input with which [Store] sets a slot.
func Words(slot, value byte) []byte {
	return append(common.Hash{31: slot}.Bytes(), common.Hash{31: value}.Bytes()...)
}

// NewTour returns a node whose 11 blocks pass through the forks. Block 9 is empty, and each other has all that its rules allow:
// every type of transaction, calls that fail, creations, slots that are cleared, ancestors' hashes, precompiles and withdrawals.
func NewTour() *Node {
	n := NewNode(Genesis(false))
	for number := range byte(11) {
		n.Mine(func(m Miner) {
			if number+1 != 9 {
				m.tour(number + 1)
			}
		})
	}
	return n
}

func (m Miner) tour(number byte) {
	const gas = 3_000_000
	m.Send(&common.Address{0xee, number}, gas, nil)
	m.Send(&Store, gas, Words(100+number, 1))
	for slot := range byte(5) {
		m.Send(&Store, gas, Words(5*number+slot, 0))
	}
	m.Send(&Refuse, gas, nil)

	calls, allowance := program.New().Mstore(Words(100+number, 2), 0), uint256.NewInt(300_000)
	calls.Call(allowance, Refuse, 0, 0, 0, 0, 0).Call(allowance, Store, 1, 0, 64, 0, 0).Call(allowance, 2, 0, 0, 64, 0, 32)
	calls.Push(Idle).Op(vm.BALANCE).Push(0).Op(vm.BLOCKHASH).Push(int(number) - 1).Op(vm.BLOCKHASH).Push(0).Op(vm.SLOAD)
	calls.Mstore(zeroPolynomialProof(), 0).Call(allowance, 10, 0, 0, 192, 0, 64)
	m.Send(nil, gas, calls.ReturnViaCodeCopy(program.New().Selfdestruct(Idle).Bytes()).Bytes())
	m.Send(new(crypto.CreateAddress(Sender, m.TxNonce(Sender)-1)), gas, nil)

	id, fee := m.node.Rules.Config.ChainID, uint256.MustFromBig(price)
	if list := (types.AccessList{{Address: Store, StorageKeys: []common.Hash{{1}}}}); number >= London {
		m.add(&types.AccessListTx{ChainID: id, Nonce: m.TxNonce(Sender), To: &Store, Gas: gas, GasPrice: price, AccessList: list, Data: Words(200, number)})
		m.add(&types.DynamicFeeTx{ChainID: id, Nonce: m.TxNonce(Sender), To: &Store, Gas: gas, GasFeeCap: price, GasTipCap: big.NewInt(1), Data: Words(200, 0)})
	}
	if number >= Shanghai {
		m.AddWithdrawal(&types.Withdrawal{Address: common.Address{0xdd, number}, Amount: 9})
	}
	if number >= Cancun {
		m.add(&types.BlobTx{ChainID: uint256.MustFromBig(id), Nonce: m.TxNonce(Sender), To: Store, Gas: gas, GasFeeCap: fee, BlobFeeCap: fee, BlobHashes: []common.Hash{{1}}})
	}
	if to := crypto.PubkeyToAddress(delegate.PublicKey); number >= Prague {
		grant := Must(types.SignSetCode(delegate, types.SetCodeAuthorization{Address: Store, Nonce: m.TxNonce(to)}))
		m.add(&types.SetCodeTx{
			ChainID: uint256.MustFromBig(id), Nonce: m.TxNonce(Sender), To: to, Gas: gas, GasFeeCap: fee, AuthList: []types.SetCodeAuthorization{grant}, Data: Words(1, number),
		})
	}
}

// zeroPolynomialProof returns a true input for the KZG precompile that needs no setup to make: both its points are at infinity.
func zeroPolynomialProof() []byte {
	input := make([]byte, 192)
	input[96], input[144] = 0xc0, 0xc0
	hash := sha256.Sum256(input[96:144])
	hash[0] = 1
	copy(input, hash[:])
	return input
}
