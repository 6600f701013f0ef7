// SPDX-License-Identifier: MIT
pragma solidity 0.8.30;

import "@openzeppelin/contracts/access/extensions/AccessControlDefaultAdminRules.sol";
import "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import "@openzeppelin/contracts/token/ERC721/IERC721.sol";
import "@openzeppelin/contracts/utils/Multicall.sol";
import "@openzeppelin/contracts/utils/Pausable.sol";
import "@openzeppelin/contracts/utils/structs/EnumerableSet.sol";

/// What a protocol's operators need: roles that can be listed, an emergency stop, changes that
/// wait in public before they take effect, and a way out for tokens sent by mistake.
abstract contract Administered is AccessControlDefaultAdminRules(2 days, msg.sender), Pausable, Multicall {
    using EnumerableSet for EnumerableSet.AddressSet;

    struct Change {
        address target;
        uint48 due;
        bytes data;
    }

    bytes32 public constant OPERATOR = keccak256("OPERATOR");

    mapping(bytes32 role => EnumerableSet.AddressSet) private members;
    Change[] public changes;
    string public contractURI;

    event Proposed(uint256 indexed id, address target, bytes data, string reason);
    event Settled(uint256 indexed id, bool enacted);

    function setPaused(bool stop) external onlyRole(OPERATOR) {
        stop ? _pause() : _unpause();
    }

    function setContractURI(string calldata uri) external onlyRole(OPERATOR) {
        contractURI = uri;
    }

    function propose(address target, bytes calldata data, string calldata reason) external onlyRole(OPERATOR) {
        changes.push(Change(target, SafeCast.toUint48(block.timestamp) + defaultAdminDelay(), data));
        emit Proposed(changes.length - 1, target, data, reason);
    }

    function settle(uint256 id, bool enact) external onlyRole(DEFAULT_ADMIN_ROLE) returns (bytes memory result) {
        Change memory change = changes[id];
        require(change.due != 0, "Administered: no such change");
        delete changes[id];
        emit Settled(id, enact);
        if (enact) {
            require(block.timestamp >= change.due, "Administered: not due");
            result = Address.functionCall(change.target, change.data);
        }
    }

    function rescue(IERC20 token, address to, uint256 amount) external onlyRole(DEFAULT_ADMIN_ROLE) {
        SafeERC20.safeTransfer(token, to, amount);
    }

    function rescueCollectible(IERC721 token, address to, uint256 id) external onlyRole(DEFAULT_ADMIN_ROLE) {
        token.safeTransferFrom(address(this), to, id);
    }

    function roleMembers(bytes32 role) external view returns (address[] memory) {
        return members[role].values();
    }

    function supportsInterface(bytes4 id) public view virtual override returns (bool) {
        return super.supportsInterface(id);
    }

    function _grantRole(bytes32 role, address account) internal override returns (bool) {
        return super._grantRole(role, account) && members[role].add(account);
    }

    function _revokeRole(bytes32 role, address account) internal override returns (bool) {
        return super._revokeRole(role, account) && members[role].remove(account);
    }
}
