// SPDX-License-Identifier: MIT
pragma solidity 0.8.30;

import "./Administered.sol";
import "@openzeppelin/contracts/token/ERC1155/extensions/ERC1155Supply.sol";
import "@openzeppelin/contracts/token/ERC20/extensions/ERC1363.sol";
import "@openzeppelin/contracts/token/ERC20/extensions/ERC20FlashMint.sol";
import "@openzeppelin/contracts/token/ERC20/extensions/ERC20Permit.sol";
import "@openzeppelin/contracts/token/ERC20/extensions/ERC20Votes.sol";
import "@openzeppelin/contracts/token/ERC20/extensions/ERC4626.sol";
import "@openzeppelin/contracts/token/ERC721/extensions/ERC721Votes.sol";
import "@openzeppelin/contracts/token/common/ERC2981.sol";
import "@openzeppelin/contracts/utils/Arrays.sol";
import "@openzeppelin/contracts/utils/Base64.sol";
import "@openzeppelin/contracts/utils/Strings.sol";
import "@openzeppelin/contracts/utils/cryptography/MerkleProof.sol";
import "@openzeppelin/contracts/utils/cryptography/P256.sol";
import "@openzeppelin/contracts/utils/cryptography/RSA.sol";
import "@openzeppelin/contracts/utils/cryptography/SignatureChecker.sol";
import "@openzeppelin/contracts/utils/structs/Checkpoints.sol";

/// A stablecoin whose holders vote.
contract Dollar is ERC20Permit, ERC20Votes, ERC20FlashMint, ERC1363, Administered {
    mapping(address => bool) public frozen;

    error Frozen(address account);
    error BadSignature();

    constructor() ERC20("Larchain Dollar", "LUSD") ERC20Permit("Larchain Dollar") {}

    function mint(address to, uint256 amount) external onlyRole(OPERATOR) {
        _mint(to, amount);
    }

    function freeze(address account, bool stop) external onlyRole(OPERATOR) {
        frozen[account] = stop;
    }

    /// Moves funds on a holder's signature, so that someone else can send the transaction.
    function transferSigned(address from, address to, uint256 amount, uint256 deadline, bytes calldata signature)
        external
    {
        require(block.timestamp <= deadline, ERC2612ExpiredSignature(deadline));
        bytes32 digest = _hashTypedDataV4(keccak256(abi.encode(from, to, amount, deadline, _useNonce(from))));
        require(SignatureChecker.isValidSignatureNow(from, digest, signature), BadSignature());
        _transfer(from, to, amount);
    }

    function nonces(address account) public view override(ERC20Permit, Nonces) returns (uint256) {
        return super.nonces(account);
    }

    function supportsInterface(bytes4 id) public view override(ERC1363, Administered) returns (bool) {
        return super.supportsInterface(id);
    }

    function _update(address from, address to, uint256 amount) internal override(ERC20, ERC20Votes) whenNotPaused {
        require(!frozen[from], Frozen(from));
        super._update(from, to, amount);
    }
}

/// A savings vault for the Dollar, which lends its assets for the length of a call.
contract Vault is ERC4626, ERC20Permit, ERC1363, Administered {
    uint256 public depositCap = type(uint128).max;
    uint256 public loanFeeBasisPoints = 5;

    struct Plan {
        address payee;
        uint48 next;
        uint48 period;
        uint256 assets;
    }

    mapping(address saver => Plan[]) public plans;

    event Planned(address indexed saver, address indexed payee, uint256 assets, uint48 period);

    constructor(IERC20 dollar) ERC20("Saved Dollar", "sLUSD") ERC4626(dollar) ERC20Permit("Saved Dollar") {}

    function configure(uint256 cap, uint256 basisPoints) external onlyRole(OPERATOR) {
        require(basisPoints <= 100, "Vault: fee above 1%");
        (depositCap, loanFeeBasisPoints) = (cap, basisPoints);
    }

    function maxDeposit(address) public view override returns (uint256) {
        return paused() ? 0 : Math.saturatingSub(depositCap, totalAssets());
    }

    function depositWithPermit(uint256 assets, uint256 deadline, uint8 v, bytes32 r, bytes32 s)
        external
        returns (uint256)
    {
        IERC20Permit(asset()).permit(msg.sender, address(this), assets, deadline, v, r, s);
        return deposit(assets, msg.sender);
    }

    /// Sets up a standing order, paid out of the caller's savings.
    function plan(address payee, uint256 assets, uint48 period) external {
        require(period >= 1 days, "Vault: period under a day");
        plans[msg.sender].push(Plan(payee, SafeCast.toUint48(block.timestamp), period, assets));
        emit Planned(msg.sender, payee, assets, period);
    }

    function plansOf(address saver) external view returns (Plan[] memory) {
        return plans[saver];
    }

    function amendPlan(uint256 id, address payee, uint256 assets) external {
        Plan storage order = plans[msg.sender][id];
        (order.payee, order.assets) = (payee, assets);
        emit Planned(msg.sender, payee, assets, order.period);
    }

    function cancelPlan(uint256 id) external {
        delete plans[msg.sender][id];
    }

    function payPlan(address saver, uint256 id) external {
        Plan storage order = plans[saver][id];
        require(order.period != 0 && block.timestamp >= order.next, "Vault: nothing is due");
        order.next += order.period;
        _withdraw(saver, order.payee, saver, order.assets, previewWithdraw(order.assets));
    }

    function flashLoan(IERC3156FlashBorrower borrower, uint256 amount, bytes calldata data) external whenNotPaused {
        uint256 fee = Math.mulDiv(amount, loanFeeBasisPoints, 10_000, Math.Rounding.Ceil);
        _pause(); // no deposits at the price of an emptied vault
        SafeERC20.safeTransfer(IERC20(asset()), address(borrower), amount);
        bytes32 answer = borrower.onFlashLoan(msg.sender, asset(), amount, fee, data);
        require(answer == keccak256("ERC3156FlashBorrower.onFlashLoan"), "Vault: loan not accepted");
        SafeERC20.safeTransferFrom(IERC20(asset()), address(borrower), address(this), amount + fee);
        _unpause();
    }

    function decimals() public view override(ERC20, ERC4626) returns (uint8) {
        return super.decimals();
    }

    function supportsInterface(bytes4 id) public view override(ERC1363, Administered) returns (bool) {
        return super.supportsInterface(id);
    }
}

/// Portraits that are drawn on the chain, and carry a vote each.
contract Portraits is ERC721Votes, ERC2981, Administered {
    mapping(address seller => mapping(uint256 id => uint256)) public asks;

    constructor() ERC721("Portraits", "FACE") EIP712("Portraits", "1") {}

    function mint(address to, uint256 id) external onlyRole(OPERATOR) whenNotPaused {
        _safeMint(to, id);
    }

    function setRoyalty(address artist, uint96 basisPoints) external onlyRole(OPERATOR) {
        _setDefaultRoyalty(artist, basisPoints);
    }

    function offer(uint256 id, uint256 price) external {
        asks[msg.sender][id] = price;
    }

    function buy(uint256 id) external payable whenNotPaused {
        address seller = ownerOf(id);
        require(msg.value > 0 && msg.value == asks[seller][id], "Portraits: not for sale at that price");
        delete asks[seller][id];
        _transfer(seller, msg.sender, id);
        (address artist, uint256 royalty) = royaltyInfo(id, msg.value);
        Address.sendValue(payable(artist), royalty);
        Address.sendValue(payable(seller), msg.value - royalty);
    }

    function tokenURI(uint256 id) public view override returns (string memory) {
        _requireOwned(id);
        string memory hue = Strings.toString(uint256(keccak256(abi.encode(id))) % 360);
        bytes memory svg = abi.encodePacked(
            '<svg xmlns="http://www.w3.org/2000/svg"><circle cx="9" cy="9" r="9" fill="hsl(', hue, ',70%,50%)"/></svg>'
        );
        return string.concat('data:application/json,{"image":"data:image/svg+xml;base64,', Base64.encode(svg), '"}');
    }

    function supportsInterface(bytes4 id) public view override(ERC721, ERC2981, Administered) returns (bool) {
        return super.supportsInterface(id);
    }
}

/// A game's items, which players claim from a list, buy with a signed voucher, and craft.
contract Items is ERC1155Supply, ERC2981, EIP712, Nonces, Administered {
    struct Recipe {
        uint256[] ids;
        uint256[] amounts;
    }

    bytes32 public claimRoot;
    mapping(bytes32 => bool) public claimed;
    mapping(uint256 => Recipe) private recipes;

    constructor() ERC1155("") EIP712("Items", "1") {}

    function configure(bytes32 root, address creator, uint96 royalty) external onlyRole(OPERATOR) {
        claimRoot = root;
        _setDefaultRoyalty(creator, royalty);
    }

    function setRecipe(uint256 id, uint256[] calldata ids, uint256[] calldata amounts) external onlyRole(OPERATOR) {
        recipes[id] = Recipe(ids, amounts);
    }

    function craft(uint256 id) external whenNotPaused {
        require(recipes[id].ids.length > 0, "Items: no recipe");
        _burnBatch(msg.sender, recipes[id].ids, recipes[id].amounts);
        _mint(msg.sender, id, 1, "");
    }

    function claim(uint256 id, uint256 amount, bytes32[] calldata proof) external whenNotPaused {
        bytes32 leaf = keccak256(abi.encode(msg.sender, id, amount));
        require(!claimed[leaf] && MerkleProof.verifyCalldata(proof, claimRoot, leaf), "Items: nothing to claim");
        claimed[leaf] = true;
        _mint(msg.sender, id, amount, "");
    }

    function airdrop(address[] calldata to, uint256[] memory ids, uint256[] memory amounts)
        external
        onlyRole(OPERATOR)
    {
        for (uint256 i = 0; i < to.length; i++) {
            _mintBatch(to[i], ids, amounts, "");
        }
    }

    function discard(uint256[] memory ids, uint256[] memory amounts) external {
        _burnBatch(msg.sender, ids, amounts);
    }

    function craftable(address player, uint256 id) external view returns (uint256 times) {
        Recipe memory recipe = recipes[id];
        for (uint256 i = 0; i < recipe.ids.length; i++) {
            uint256 enoughFor = balanceOf(player, recipe.ids[i]) / recipe.amounts[i];
            times = i == 0 ? enoughFor : Math.min(times, enoughFor);
        }
    }

    function recipeOf(uint256 id) external view returns (Recipe memory) {
        return recipes[id];
    }

    function uri(uint256 id) public view override returns (string memory) {
        bytes memory json = abi.encodePacked(
            '{"name":"Item ', Strings.toString(id), '","supply":', Strings.toString(totalSupply(id)), "}"
        );
        return string.concat("data:application/json;base64,", Base64.encode(json));
    }

    function redeem(uint256 id, uint256 amount, address signer, bytes calldata signature) external whenNotPaused {
        _checkRole(OPERATOR, signer);
        bytes32 digest = _hashTypedDataV4(keccak256(abi.encode(msg.sender, id, amount, _useNonce(msg.sender))));
        require(SignatureChecker.isValidSignatureNow(signer, digest, signature), "Items: bad voucher");
        _mint(msg.sender, id, amount, "");
    }

    function supportsInterface(bytes4 id)
        public
        view
        override(ERC1155, ERC2981, Administered)
        returns (bool)
    {
        return super.supportsInterface(id);
    }
}

/// Price feeds: each answer is the median of its reporters' newest prices.
contract Oracle is EIP712, Nonces, Administered {
    using Checkpoints for Checkpoints.Trace208;

    uint256 private constant SEATS = 5;

    struct Passkey {
        bytes32 x;
        bytes32 y;
    }

    mapping(uint256 feed => uint256[SEATS]) private prices;
    mapping(uint256 feed => uint256) public answers;
    mapping(uint256 feed => Checkpoints.Trace208) private closes;
    mapping(uint256 seat => Passkey) public passkeys;
    address[SEATS] public reporters;

    event Answered(uint256 indexed feed, uint256 price);

    constructor(address[SEATS] memory reporters_) EIP712("Oracle", "1") {
        reporters = reporters_;
    }

    function appoint(uint256 seat, address reporter, Passkey calldata key) external onlyRole(OPERATOR) {
        (reporters[seat], passkeys[seat]) = (reporter, key);
    }

    function report(uint256 seat, uint256 feed, uint256 price) external {
        require(msg.sender == reporters[seat], "Oracle: not your seat");
        record(seat, feed, price);
    }

    function reportSigned(uint256 seat, uint256 feed, uint256 price, bytes calldata signature) external {
        bytes32 signed = digest(seat, feed, price);
        require(SignatureChecker.isValidSignatureNow(reporters[seat], signed, signature), "Oracle: bad signature");
        record(seat, feed, price);
    }

    function reportWithPasskey(uint256 seat, uint256 feed, uint256 price, bytes32 r, bytes32 s) external {
        Passkey storage key = passkeys[seat];
        require(P256.verify(digest(seat, feed, price), r, s, key.x, key.y), "Oracle: bad passkey");
        record(seat, feed, price);
    }

    /// Takes a price straight from an exchange, which signs with the RSA key of its certificate.
    function reportCertified(
        uint256 seat,
        uint256 feed,
        uint256 price,
        bytes calldata signature,
        bytes calldata modulus
    ) external {
        require(keccak256(modulus) == passkeys[seat].x, "Oracle: unknown certificate");
        require(RSA.pkcs1Sha256(digest(seat, feed, price), signature, hex"010001", modulus), "Oracle: bad certificate");
        record(seat, feed, price);
    }

    function answersOf(uint256[] calldata feeds) external view returns (uint256[] memory list) {
        list = new uint256[](feeds.length);
        for (uint256 i = 0; i < feeds.length; i++) {
            list[i] = answers[feeds[i]];
        }
    }

    function close(uint256 feed) external onlyRole(OPERATOR) {
        closes[feed].push(SafeCast.toUint48(block.timestamp), SafeCast.toUint208(answers[feed]));
    }

    function pastCloses(uint256 feed) external view returns (Checkpoints.Checkpoint208[] memory) {
        return closes[feed]._checkpoints;
    }

    function pricesOf(uint256 feed) external view returns (uint256[SEATS] memory) {
        return prices[feed];
    }

    function closeAt(uint256 feed, uint48 time) public view returns (uint256) {
        return closes[feed].upperLookupRecent(time);
    }

    function convert(uint256 amount, uint256 fromFeed, uint256 toFeed) external view returns (uint256) {
        return Math.mulDiv(amount, answers[fromFeed], answers[toFeed]);
    }

    function volatility(uint256 feed, uint48 step, uint48 steps) external view returns (uint256) {
        uint256 squares;
        uint256 later = answers[feed];
        for (uint48 i = 1; i <= steps; i++) {
            uint256 earlier = closeAt(feed, uint48(block.timestamp) - i * step);
            squares += Math.mulDiv(Math.max(earlier, later) - Math.min(earlier, later), 1e9, earlier) ** 2;
            later = earlier;
        }
        return Math.sqrt(squares / steps);
    }

    function describe(uint256 feed) external view returns (string memory) {
        return string.concat("feed ", Strings.toString(feed), " of ", Strings.toChecksumHexString(address(this)));
    }

    function digest(uint256 seat, uint256 feed, uint256 price) private returns (bytes32) {
        return _hashTypedDataV4(keccak256(abi.encode(seat, feed, price, _useNonce(reporters[seat]))));
    }

    function record(uint256 seat, uint256 feed, uint256 price) private whenNotPaused {
        prices[feed][seat] = price;
        uint256[] memory sorted = new uint256[](SEATS);
        for (uint256 i = 0; i < SEATS; i++) {
            sorted[i] = prices[feed][i];
        }
        answers[feed] = Arrays.sort(sorted)[SEATS / 2];
        emit Answered(feed, answers[feed]);
    }
}
