// SPDX-License-Identifier: MIT
pragma solidity 0.8.30;

import "@openzeppelin/contracts/access/Ownable.sol";
import "@openzeppelin/contracts/proxy/ERC1967/ERC1967Proxy.sol";
import "@openzeppelin/contracts/proxy/utils/Initializable.sol";
import "@openzeppelin/contracts/proxy/utils/UUPSUpgradeable.sol";
import "@openzeppelin/contracts/token/ERC20/extensions/ERC20Burnable.sol";
import "@openzeppelin/contracts/token/ERC20/extensions/ERC20Capped.sol";
import "@openzeppelin/contracts/token/ERC20/extensions/ERC20Pausable.sol";
import "@openzeppelin/contracts/token/ERC20/extensions/ERC20Permit.sol";
import "@openzeppelin/contracts/utils/Address.sol";
import "@openzeppelin/contracts/utils/ShortStrings.sol";

/// Keeps its ticker in its code, so that no two deployments have the same code.
abstract contract Ticker is ERC20 {
    ShortString private immutable ticker;

    constructor(string memory ticker_) ERC20("", "") {
        ticker = ShortStrings.toShortString(ticker_);
    }

    function name() public view override returns (string memory) {
        return symbol();
    }

    function symbol() public view override returns (string memory) {
        return ShortStrings.toString(ticker);
    }
}

contract PlainToken is Ticker {
    constructor(string memory ticker_) Ticker(ticker_) {}
}

contract MintableToken is ERC20Capped, ERC20Burnable, ERC20Pausable, Ownable {
    address public immutable self = address(this);

    constructor(string memory ticker) ERC20(ticker, ticker) ERC20Capped(1e27) Ownable(msg.sender) {}

    function mint(address to, uint256 amount) external onlyOwner {
        require(to != self, "cannot mint to the token");
        _mint(to, amount);
    }

    function setPaused(bool stop) external onlyOwner {
        stop ? _pause() : _unpause();
    }

    function _update(address from, address to, uint256 amount) internal override(ERC20, ERC20Capped, ERC20Pausable) {
        super._update(from, to, amount);
    }
}

contract PermitToken is ERC20Permit, ERC20Burnable {
    constructor(string memory ticker) ERC20(ticker, ticker) ERC20Permit(ticker) {}
}

/// The implementation behind every TokenProxy.
contract ManagedToken is ERC20Pausable, Ownable, Initializable, UUPSUpgradeable {
    string private ticker;
    mapping(address => bool) public frozen;

    error Frozen(address account);

    constructor() ERC20("", "") Ownable(msg.sender) {
        _disableInitializers();
    }

    function initialize(string calldata ticker_) external initializer {
        ticker = ticker_;
        _transferOwnership(msg.sender);
    }

    function symbol() public view override returns (string memory) {
        return ticker;
    }

    function freeze(address account, bool stop) external onlyOwner {
        frozen[account] = stop;
    }

    function setPaused(bool stop) external onlyOwner {
        stop ? _pause() : _unpause();
    }

    function _update(address from, address to, uint256 amount) internal override {
        require(!frozen[from], Frozen(from));
        require(!frozen[to], Frozen(to));
        super._update(from, to, amount);
    }

    function _authorizeUpgrade(address) internal override onlyOwner {}
}

contract TokenProxy is ERC1967Proxy {
    constructor(address implementation, string memory ticker)
        ERC1967Proxy(implementation, abi.encodeCall(ManagedToken.initialize, ticker))
    {}
}

/// The chain's coin as a token, counted in gwei.
contract WrappedCoin is Ticker("WLAR") {
    function deposit() external payable {
        require(msg.value % 1 gwei == 0, "WLAR: not whole gwei");
        _mint(msg.sender, msg.value / 1 gwei);
    }

    function withdraw(uint256 amount) external {
        _burn(msg.sender, amount);
        Address.sendValue(payable(msg.sender), amount * 1 gwei);
    }

    function decimals() public pure override returns (uint8) {
        return 9;
    }
}
